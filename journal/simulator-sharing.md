# Simulating 150 validators at 20,000 transfers a second

## Problem

Such a run took 15 GiB and 5 s per simulated second, so attacks were tuned at a few transfers a second. In a profile of five
views, over 25% of the time was the kernel supplying new pages and 15% was SHA-256: every validator hashed, decoded, sequenced and
stored its own copy of the same data.

The rate was also wrong. Each gap between bursts was rounded up to the 0.1 ms tick, so `--rate 20000` submitted 9,600 a second.
I noticed only from the sample count, after a first measurement that seemed to meet the target.

## Options

| Option | Result |
|---|---|
| Cache job results by digest or Merkle root | Not built. A forged batch under a cached digest, or shards that are not one codeword, would get the honest result. |
| Cache by the whole input, behind `JobCache` | Chosen. Equal pointers make the comparison cheap. The duplicate window's groups are copy-on-write, so validators that sequence alike hold one window. |
| Deduplicate disk sectors | Not built. Batches arrive in different orders, so offsets, frame headers and extents differ. By calculation those alone are 15 MB a second. |
| Journal writes, and build a disk when it is first read | Not built. Failover causes lookups at every validator, which would build every disk. |
| One production block store for the processes that never restart | Chosen, in unlinked temporary files. Traces equal those with private disks. A process that restarts still costs 4 MB a second. |
| Keep the checker's 64-byte entries | 1.7 GB for 15 minutes of ids, by calculation. Entries now take 24 bytes, in trees that are rebuilt full. |

## Measurements

Release builds, `honest`, one run each, on a machine with two to ten times as many runnable threads as cores. The cache and the
shared store were measured only together.

| Version | True rate | CPU per simulated second | Peak memory |
|---|---|---|---|
| Before, 5 views | 9,600 | 4.6 s | |
| Cache and shared store, 20 views | 9,600 | 1.9 s | 345 MiB |
| Also the true rate and the polling interval, 12 views | 20,000 | 1.9 s | 403 MiB |
| The same with 400 s of retention, read at view 788 of 1,000 | 20,000 | 1.7 s | 1,083 MiB resident |
| Lanes with availability echoes, 12 views | 20,000 | 2.0 to 3.0 s in five runs | 425 MiB |

What remains is each validator's own thread, which cannot be shared: counting n² statements per batch, with a cache miss for
most. The node's 3 ms polling interval, added for realism, groups one validator's deliveries, and counting fell from 39% of the
time to 21%. It gained nothing at light load. The echoes then raised the messages by 63% at full load and 39% at light load.
Light load now runs 6.0 to 6.9 views a second, against 9.5 to 11.5 for the first release in alternating runs. I expected a stable sort
of each tick's deliveries by process to save more cache misses. It was slower: 26.5 s against 23.4 at full load, and 11.5 against 6.5.

With delay spikes, slow machines and disk stalls, 1,000 views gave p50 780 ms and p99 1,281 ms. The same lanes on 150 machines
gave 800 to 815 and 1,293 to 1,312. No distribution of those delays was recorded there, so their rates are assumptions.

## Checking the lanes from outside

The tests of the guard's rules stopped finding failures once validators had skip lists and the model had this noise. They now
run without either, since their links are already near Δ. The lane invariants are checked from records, messages and statuses.
`withhold-scarce` did not make f + 1 reports fail the holder count, so its scenario drops batches on the links. Unlimited reports
delayed a vote at 16 validators on links of 3 Mbit/s, and not at 5.

## The levels and their costs

| `sharing` | What exists once for all validators |
|---|---|
| `"none"` | Only messages in flight |
| `"jobs"` | Also hashed and decoded batches, signature checks, block bodies and the duplicate window. A result is reused only for an equal input, so a validator that diverges gets its own. |
| `"blocks"` | Also the stored blocks of the processes that no fault restarts. Each sees only the heights that it has synced. Their batch writes take virtual time and are not stored. |

The default is `"blocks"` from 50 validators or 5,000 transfers a second, and `"jobs"` below. A test holds `"blocks"` to the
trace hashes of `"none"`. With retention, the shared store prunes at other moments than a private one.

The shared blocks are in unlinked files under `TMPDIR`, which grow by 4 MB per simulated second at 20,000 transfers a second
unless `retention_ms` is set. Each process that a fault restarts keeps as much in memory, so long runs at that rate afford few of them.
For that reason, a large or long `chaos` run whose adversary sends bulk data gets a lower `data_budget`, at which all disks together would receive at most 14 GB.
The adversary's memos are zeros, which take no memory on a simulated disk.
