# A validator could vote from an outdated log without knowing it

Found by a model that listed the exceptions in the documents of release 0.3.0. It is narrowed, and stays open for snapshots.

## How it showed

P1 excluded two kinds of validator, which could contradict their own votes: one on a restored backup without `--recover`, and one whose last synced votes
were damaged in a power cut. Peers reveal the loss only if they hold a forgotten vote and have not restarted.

## Cause

An old vote log is a valid file. And the watermark became durable one sync late, so damage to the last group was trimmed as a torn tail.

## Fix

- A group with a vote is synced a second time, after its watermark is written and before the vote leaves.
- The log records its file's creation time. No ordinary copy keeps that time, so a copied log yields no floor, and the validator recovers.

## Options

- Inode numbers are reused right after a deletion, which is what a restore does.
- A counter in the key directory would catch snapshots of the data volume alone, but not of a machine, and would need a sync of its own for each vote.
- Recovering at every start is safe, but no network would then resume from a power cut.

## What remains

A snapshot of a disk or a machine restores the creation time too. So does a backup that is written into the file that it came from, before that file is rewritten.

No protocol can close the case of snapshots. Take four validators: A and hostile B vote with C, while D is down. A returns to an earlier snapshot, C goes down, D comes back, and B claims to be at that earlier point.
A and D now see exactly what they would see after a power cut at that point with C down, from which they must resume. So `--recover` stays required for snapshots,
and the simulator keeps its exemption, because its rollback is one.

Every start already asks the peers for the validator's latest vote. These further narrowings were considered by reasoning, and not built:

| Narrowing | Why the guarantee stays the same |
|---|---|
| Peers store each validator's latest vote | In the run above, only C and B have ever received the forgotten votes. |
| Wait for all peers, or abstain from the open views, until a timeout | The timeout must end, or one validator that is down would prevent every restart. B and a slow C only have to outlast it. |
| Resume every start through a recovery view | A, B and D would then abandon the block that C has acknowledged. |

Each would avoid some conflicting votes while nobody is hostile, where one such validator cannot fork the log. A rule that uses only the restored disk and messages cannot do more,
because A's inputs are the same in both runs. That takes state that no snapshot restores, such as a hardware counter.

## Cost

Each vote waits for two syncs instead of one. `storage-vote-log.md` measured about 0.3 ms for each. The first fixes of this release, this one among them, moved the p99 of seven local validators at 20,000 transfers/s
from 1,119 to 1,127 ms to 1,127 to 1,130 ms, in three alternating runs each of `morrow bench load --rate 20000 --duration 15 --warmup 3` on an idle 32-core AMD EPYC.
A second comparison gave 1,123 to 1,129 ms for 1866875, and 1,120 to 1,129 ms for 89f662e.
A validator that is moved by copying its data directory recovers first. If more than f are copied at once, `bugs/moved-devnet-never-resumes.md` applies.

## Test

`flipped_bit_in_the_last_group_before_a_power_cut_loses_no_vote` and `copy_of_a_used_log_is_lost_state_but_a_moved_log_is_not` in `crates/morrow-storage/tests/storage/votes.rs`.
A [directory id](../directory-id.md) has since narrowed the open case to snapshots that include the key directory, which are a stated assumption.
