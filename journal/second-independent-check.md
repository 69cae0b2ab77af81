# The second independent check

## Problem

The first check on separate machines preceded epochs, the gateway and the observer. Its record held only the load generator and the probe. The overload
test had passed only after its transfer lifetime was shortened, and nobody had followed most operator procedures as written. A model that had written none of the
validator listed the promises from the documents, and read the source only to explain a failure. `docs/internals/testing.md` has the list, and `release-checks.md` the final results.

## Decisions

**Every member runs its own steps of the change, on its own machine, while the faults happen.** The cheaper option was `reconfigure rehearse --no-submit`
before the run, with the key files copied out. That tests the handover, but no power loss ever meets a card secret or a fresh share. Key files and the
channel were therefore on the disk that loses unsynced writes.

**Each validator's machine verifies a part of the signatures.** The Python client verifies one at a time, which is too slow for 6 million transfers on one
machine. With the heights dealt out to 38 machines, each finished in under a minute, with hashing its whole log. The checker refuses a record in which a height is uncovered.

**Procedures run from the pages' own text, in namespaces.** A test that paraphrases a procedure repairs it silently. The pages use fixed ports, `useradd` and
`/var/lib`, so each case gets private network and mount namespaces. That needs root, which keeps the script out of CI.

## What it found

| Finding | Found by | Fix |
|---|---|---|
| A start looped for ever if the highest held block was damaged and lay below the first retained height. A lost index file in a pruned directory with an early id is enough. | The `data_directory` fuzz target, as a timeout. An earlier 10-minute run had missed it. | The search forgets each block that it cannot read. The new test hangs without that line. |
| A wipe that `/safez` allows can destroy the last copy of old blocks on any validator: one member keeps everything, which is the default, and all others prune. The page said that the data directory needs no backup. | Giving the members different retention periods | The page states the limit and the export before a wipe. |
| The key restore failed after a lost disk, because its target directory was on that disk. | Following the page | The page creates the directory. |
| A state file that was copied after a kill, and restored after another kill, was refused as damaged. SQLite had applied the later write-ahead log to it. Nothing was paid twice. | Trying each documented kind of backup | The restore deletes the log, and only `VACUUM INTO` is recommended. |
| Moving a validator left a valid share and an enabled unit on the old machine. Recovery flags had no procedure under systemd. | Reading | Both have steps now. |

For the wipe, making `/safez` fail was rejected. Stopping such a validator is safe, and the signal would stay false for as long as it keeps more history than
its peers, so it could never be maintained. A separate signal for wipes would need each peer's first height, and would not help against a disk that fails.

## Runs on separate machines

All had two gateways, an observer, the Python client and a change that replaced attackers.

| Commit | Validators | Faults | Result |
|---|---|---|---|
| 809d822 | 13, 2 running `mixed` | Power losses, a pause, three partitions, a wipe, a restore | No violation in 900,000 transfers |
| 809d822 | 13, 2 running `withhold-partial`, 1% packet loss | Five power losses of all: two in the resharing, two within 7 s of `submit`, one 2 s after a wipe. A restore from before the change. | No violation in 570,000 transfers |
| 1bea699 | 49 with 2 cores, 13 running `mixed` | Power losses, a pause, two partitions, a wipe | 6,000,000 transfers acknowledged and confirmed. **One `stall` of 5.8 s**, against a limit of 5. |

**The stall.** A 12 s partition left 17 validators on one side and 32 on the other, one short of a quorum. Consensus resumed within 0.6 s of the healing, and went on at about
three blocks a second. The second block held 80,467 transfers of the backlog. The larger side sequenced it 1.0 to 2.7 s after the healing. Eleven of the 13 honest validators of
the smaller side took 6.1 to 8.2 s, presumably to obtain the batches, and the block stayed at 25 of 33 stored votes. The first new payment took 7.5 s. The limit was not changed.
Changes to the fetching of late batches followed, but this run was not repeated with them. At 1157afc, three such partitions of 13 validators on one machine had
gaps of at most 1.3 s. That run had no delay between the sides and no counterpart before the changes, so it does not show that the stall is gone.

A second network was started by mistake on 13 of that run's machines, 35 s after the stall had ended. It disturbs only the timing of the wipe and of the last power loss.

## Overload with the default lifetime

At 809d822, on a machine of its own, ten validators shared one core for 930 s at 191,136 offered transfers a second, of which 7,299 were acknowledged. The window stopped growing
at 1.6 to 2.1 million keys. Mean memory went from 152 to 157 MiB between the first and the last third after that, with a peak of 186. So the shortened lifetime hid no leak.

## Overloaded links

With 20 Mbit/s links and 20 times their capacity offered, 21 transfers a second were acknowledged within 15 s at 809d822, and 23 at 1157afc, after the client's overload rules had been
rewritten. The network ordered over ten times as many. The likely cause is that submissions queue in front of the link, where no validator can refuse them. This is not fixed.

## Wrong guesses

- A wiped validator reported one missing block for 34 s. It had every block, and was waiting for a lease to end, which the documents did not mention. They do now.
- A retention period did not free a full disk. The test had written under two segments, and a segment goes only once the second one after it has started.
  With three, the documented step works.
- A stale write-ahead log was expected to break every restore of a state file. The code already handled all backups except a `cp` after a kill.
- An upgrade from 0.2.0 with a pruned log, a running gateway and a pending change passed at 809d822, and left the gateway not ready at 1157afc. That was no regression:
  the changelog had gained the step `reconcile --archive` or `--skip-pruned`. With either, all 300 references kept their receipts.
