# What the simulator found

Each entry gives the failed check, the cause and the fix. The shrunk schedules are in
`crates/morrow-sim/scenarios/`, and a test runs all of them.

The first sweep ran 300 seeds each of seven scenarios on a core that had never run. Only `chaos`
failed, at 4 seeds. A later sweep of all scenarios failed 7 of 50,000 seeds, all in `chaos`, for three
causes. After their fixes, 100,000 seeds and 200 at n = 150 passed. None of the bugs below broke safety.

## Voters refuse an honest leader's cut after reports are lost

`honest-leader-failed`, `chaos` seeds 95, 120 and 164; shrunk from 17 faults to 4 in 43 runs;
`lost-reports.toml`.

A leader proposes a tip once a quorum has reported it, and a voter needs f + 1 reports. A voter that
was down or cut off has lost them. Stuck lanes did repeat reports, but only for their next and their
highest batch, and the leader's tip was usually neither. Views kept failing more than three seconds
after the last fault.

| Option | Verdict |
|---|---|
| Repeat every unordered report of a stuck lane | Not built: about 75 MB per validator and period at n = 150 after an 8 s stall (estimate) |
| The voter fetches the tip on the leader's word | Not built: a fetched batch skips signature checks, so a hostile leader could inject one |
| The voter asks for reports | Not built: two more delays inside the view timeout |
| **A holder repeats its report when a proposal names the tip and the report is old** | One more delay, and no traffic while blocks are on time |

## A missing chain was fetched at two batches a second

Seen in the same trace: `get-batch 3:10`, `3:9` and `3:8` were 500 ms apart. After a batch arrived, the
fetch continued only if f + 1 validators had reported that batch, and an ancestor's reports were lost
with the rest. The next step waited for the periodic repair. The fetch now continues on the tip's
reports. The two fixes were made together, and their effects were not measured apart.

## A lane moved by one batch every five seconds

`unanswered-transfer`, 3 of 2,000 `chaos` seeds; shrunk to 2 faults; `reporter-loses-batches.toml`.

An owner did not resend a batch that f + 1 validators had reported, since the others can fetch it.
Here the two reporters were the owner and a validator that was then rolled back, so the others never
saw f + 1 reports. f hostile validators can do the same by reporting to the owner alone. Only filler
batches moved the lane. Clients failed over and got their receipts, so a check of client outcomes would
have passed; the check that an honest validator answers every submission did not. A lane that is stuck
for two periods now resends whatever no quorum has reported.

## A client needed 1.6 s per confirmation of an expiry

No check failed. The HTML timeline of a `chaos` run at n = 150 showed 19 s of empty blocks before the
run could end. A transfer that had been refused a few times kept its backoff while it collected
`expired` from f + 1 validators, one at a time. With all 50 missing that is 80 s, beyond the client's
default timeout. An `expired` now leads to the next validator at once. The regression test is in the
client crate.

## Hostile validators kept a transfer for ever by saying `busy`

`unanswered-transfer`, `chaos` seed 8838 at n = 10;
`busy-validators.toml`.

Faults had made a bank's client suspend the honest validators. The three hostile ones refused
every request promptly, which is not an offense, so they stayed healthy. A suspended validator was used
only when no untried one was healthy, and one of the three always was, although paused. The client then
began a new round among them. After four attempts, any untried validator now goes before a new round.

## A validator waited for ever for pruned blocks

`not-caught-up`, 9 of 300 runs of 250 views with an 8 s transfer lifetime and 60 s of retention;
`pruned-window.toml` and `pruned-history.toml`. No default sweep could find it, because 30 views never
reach retention.

A backfill ended when a block arrived that was too old to keep, and the duplicate window was complete
when a block arrived that was older than the window. Peers prune exactly those blocks. In the second case
the validator never sequenced again, and so counted toward f. Both now also end when the lowest block
that is held has become old enough. After a restart, a validator may know no such block below its window,
and then asks for up to one more retention period.

## A withheld durability certificate stopped the log for good

`stall`, `chaos` seed 17574 at n = 6 with one `flood` validator; shrunk to 2 faults;
`withheld-durability-certificate.toml`.

While one honest validator was down, only the hostile one could form the durability certificate of
height 35. It kept that one, and let later ones form. The honest validator came back, saw a
certificate far ahead, and switched from batches to whole blocks. But no honest peer had block 35 as
durable, and the only missing stored vote was its own. Views kept finalizing, and no receipt was ever
issued again. A validator now also fetches batches once four downloads of its next block have failed.

## A torn watermark hid damage to the vote log

`conflicting-votes`, one in 20,000 `chaos` runs, at n = 12.

The watermark is always unsynced, so a power cut can tear it, and an invalid one counted as zero. A flipped bit in
any synced frame then read as a torn tail. The validator lost several synced groups, no answer revealed it, and it
voted for a second block. Calling every invalid frame behind an invalid watermark damage would turn some ordinary
power cuts into lost state. But a torn watermark is a bytewise mix of two values that both end valid frames, and
that can be checked: any other watermark in front of an invalid frame now means damage. The format is unchanged.

## False blocks slowed catch-up below the live rate

`not-caught-up`, `chaos` at n = 7 with two `flood` validators and 200 ms blocks; `false-blocks-slow-catch-up.toml`.

False answers leave at once, so their senders had the best response times and got most requests. An answer for another
height is ignored and costs a timeout, and every refusal lengthened that timeout. Downloads now avoid a peer that has
sent a false block, and only timeouts lengthen the timeout. The two were not measured apart.

## Gaps in the simulator itself

| Symptom | Cause | Fix |
|---|---|---|
| `quorum-2f-plus-1` did not fork at n = 150 | Twins are honest code. 11 of 98 processes learned of their twin's vote from a restart answer and stopped voting, and a side of exactly 99 needs all of them. | A twin never hears of its twin's votes. |
| `vote-before-sync` gave conflicting votes at 38 of 100 seeds | Cuts at random steps seldom fall between the first vote of a view and its quorum. | `power-loss` starts with three cuts just after a vote: 100 of 100. |
| `conflicting-votes` at `chaos` seeds 18630 and 40806 | A validator noticed an undeclared rollback, and was stopped before its slow disk had synced that. All peers then lost power and forgot its votes. The next run was an undetected rollback, which counts toward f, and no implementation can tell. | A rollback counts as detected once a vote floor is synced. |
| `view_ms` had a p99 of 10.8 s in a mixed sweep | A view's time ran from any proposal that named it, also one that a hostile validator sent many views early. | Only the leader's or an honest validator's proposal counts. |
| `chaos` spent its time on page faults and copies | One seed in eight used 4 KB memos, and their 80 KB bursts were still too small for erasure coding. | One seed in 100 has bursts above the owner's threshold for it. |
| `honest-leader-failed` in three of 20,000 `chaos` runs | The run ended two views after an honest one, whose finalize votes were still in flight. | A run continues until its highest view is within two of a finalized one. No view is excused. |

## Eleven chaos seeds that failed in 0.2.0

They came from 6,000 seeds each at n = 4 and 7 with 60 views. All were replayed on the release, and nine were shrunk. The
schedules are the scenario files that end in their seed. A schedule loses its effect when timings change, so each cause but
the last also has a direct test.

| Seeds | Check | Cause | Fix |
|---|---|---|---|
| 1585 | `lane-starved` | Not a lane. A validator lacked one durability certificate and requested the block while its bulk connections were silent. Each timeout lengthened the others, to 12 s, and the lost requests held all five attempts. At 32 pending blocks it cast no stored vote, and the hostile validators withheld theirs. | The open requests for the next block are repeated every 10Δ. Shorter timeouts would break slow links. A repeat is free there, because a peer sends no answer while its probe is unacknowledged. |
| 1791, 4860, 5977 | `payments-not-resumed` | A burst went to a hostile validator that never answers, and expired. Only a receipt showed the client a faster validator, so it resent 50 transfers a second. | An expired id is only a lookup, so its resend draws on the bulk budget. |
| 105, 4197, 5056 | `false-safe-to-stop` | The checker. A validator was whole, said so and stopped, all between two samples. | The checker also samples a validator when it stops, which adds a check of `false-whole`. |
| 1377, 5709 | `too-few-holders` | The checker. A leader woke from a pause 26 views behind, and proposed a new batch in its old view. By that view's lease the batch's parent still counted, although a finalized block had expired it. Such a proposal cannot join the chain. | Ancestors that a finalized block has expired are exempt. |
| 332, 2322 | `honest-batch-refused` | By reading, not by experiment: in both the receiver had restarted. That reset its adaptive window and charged its restored batches again, while the owner kept a wide one. | Flow control was rewritten. 100 other seeds of these two schedules pass, and data beyond the window now waits. `restarted_receiver_drops_no_batch_of_a_wide_window` fails if it is dropped. The release's trace of seed 332 agrees with the reading, but twelve simpler schedules did not reproduce the fault there. |

The first guess for 1585 was that fast hostile views expired a chain faster than it was retransmitted. The trace was full of
such retransmissions, but they were an effect.

## What the shipped machine and the wider chaos added

| Found by | Cause | Fix |
|---|---|---|
| `blocked-sync`, once the stalled-disk rule was simulated | A validator returned after 30 s, and its first message made its old claim of being whole count again. | A peer's claim is dropped when it returns from inactivity. |
| `chaos` with bursts | Only a receipt ended a client's stall, so 4,000 transfers that had expired in it took 807 s. | A confirmed expiry is progress. |
| The same | Timeouts at a silent validator took the tokens for probing the refusing ones. Every resend went back to the silent one. | Those probes have their own budget. |
| The same | Resends that found old receipts gave no evidence, and stayed at five a second. | Each earns two more. |
| The same | After an outage had suspended the honest validators, resends alternated between two silent ones. | A resend prefers a suspended validator to one that holds stale transfers. Excluding the latter from every resend raised the duplicates of a 12 s stall from 376 to 401. |

The four client faults need a backlog above the retry budget's burst. Only the 2% of seeds with large bursts have one.
`--set load.burst_size=1500 --set load.memo_bytes=13 --rate 60` gives every seed such a backlog at a fraction of the cost.
