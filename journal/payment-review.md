# Review of payments, block time and stored blocks

A model that wrote none of this code read it and attacked it. This is not an audit. Each figure is one run of four validators on a busy machine.

## Faults

| Fault | Cause | Fix |
|---|---|---|
| With a manifest from a backup and one missing segment, new files replace the later segments. | The replay ended at the first missing number, and called the next one unused. | Every start lists the directory. Not listing it was [a goal](storage-block-layout.md), but the sender index lists it anyway. |
| A damaged `epochs.log` or `evidence.log` loses records without a message. | The reader dropped the scan's damage flag, and the start rewrote the file. | The start keeps a copy and logs it. |
| After a start under clocks that are ahead, a running `bench load` loses every later transfer: 2,064 of 2,250. | It read block time once. | An expiry makes it read block time again: 193 of 2,250. |
| One validator can keep every generated id expired. | Python believed the first answer. Rust believed any header near the local clock, and such old headers exist while block time runs at half speed. | A confirmed expiry is a lower bound on block time, so the next fetch accepts no earlier header. Python also asks f + 1 validators unless a header is recent. |
| After a restart far ahead, the fault harness accepted any number of expiries for the rest of the run. That hid the load generator's fault. | The exception had no end. | It ends a minute after the fault. |

Two options were rejected. Searching a damaged permanent log for frames could accept one that a member placed in a record.
Asking f + 1 validators for every block time would cost 50 connections every 10 s on a healthy network of 150.

## Attacks that failed

| Attack on real processes | Result |
|---|---|
| Restart 8 hours ahead and then correctly, with two gateways, `submit` on an empty state file, and Python | 4 references, 4 transfers. Each 200, 404 and 409 was true. |
| Copy the first state file over a killed gateway's, beside its write-ahead log. Then zero one validator's first sector, delete another's blocks, restart 10 minutes later, and repeat everything from an empty file. | 14 references, 14 transfers, two spellings among them |
| Look up an unpaid reference while all validators are down | 503 |
| 61 variants of a CSV file | No wrong amount. 24 were refused with their cause. A memo keeps its bytes. |

Hostile leaders, retention and changes of epoch were only read, apart from the existing reproductions.

## What remains

- After a start far ahead, an id of the local clock alone is `expired` until the clocks reach block time. The answer is true, and
  [the alternative pays twice](outage-time.md#what-cannot-be-had). Such a program does not work again when the clocks are corrected.
  Python's `sign_transfer` was one. It now uses the latest header that was verified with its `Network`, and confirming an expiry verifies one, so only the
  first ids expire. Fetching a header while signing would avoid those too, but would make an offline call wait for the network.
- By reading: each forward step of under 30 s is confirmed by the witnessed time, so a series of them escapes the step budget. Retention counts those of over 10 s as jumps.
- By reading: a header near the local clock proves the current epoch. While block time is ahead of that clock, such a header can be hours old.
