# A vote leaves only after its serial is recorded elsewhere

## Problem

Three faults let a validator of 0.5.0 forget a vote without noticing: [a snapshot from the last 5 s](bugs/snapshot-of-last-5s.md), [`cp` over `votes.log`](bugs/restored-vote-log-votes-twice.md),
and [a power cut with damage to both copies of the last vote](bugs/both-vote-copies-damaged.md). Each leaves a log that is valid and too short. Nothing outside the log said how long it had to be.

## Options (reasoned; only the last was built)

| Option | Why not |
|---|---|
| Renew the [directory id](directory-id.md) before each stored vote, and write it into the log | Four syncs a block, and later consensus votes stay unprotected. |
| Sync the watermark a second time, as 0.4.0 did | It detects the damage, but no restore. |
| Write the serial in parallel with the log | After an ordinary power cut the log can be one group behind, so the last vote stays unprotected. Voiding such a log would halt a network after a shared power cut. |
| Write the whole last group to the id directory in parallel, and repair from it | It needs the time of one sync, but also a thread and a repair path, and damage to three copies stays undetected. |
| **Sync the log with a serial, and then the serial in the id directory** | One rule detects all three, for the price of the second sync of 0.4.0. |

## Design

A group with a vote ends with a frame that holds the next serial, which is at least the Unix time in milliseconds. `vote-serial-NETWORK-MEMBER` has two slots of serial (8) and checksum (4), at offsets 0 and 4096.
A vote overwrites the lower one, so it changes no metadata. If one slot is invalid, the log must be above the other, which holds after a torn write and not after damage.

A start aligns both values. A voided log takes the recorded serial, or every restart would void its recovery. A log that is ahead is recorded first, because the validator repeats its votes.
Neither outdates another directory, so a volume that is mounted late stays intact. The steps of `morrow recover` raise the serial too.

The directory id stays. It covers a backup that has the current vote log through a hard link, but older blocks.

## Cost

The data directory has format 6. Each vote waits for two syncs, and the delay bound must cover both. The simulator charges one sync time for a group, which now stands for the two together.

`fault_harness run --validators 7 --rate 300 --duration 15 --gap 2 --fault-duration 10 --faults slow-sync-all` adds 80 ms to every sync. Both builds ran side by side, three times, on three cores of a busy machine.
The new one was a development build. No view failed in these runs. The cost on a fast disk was not measured; [a second sync](one-sync-per-vote.md#measurements) took about 0.2 ms there.

| Build | p99 in s |
|---|---|
| 0.5.0 | 1.38, 1.40, 1.40 |
| With the vote serial | 1.71, 1.72, 1.69 |

In one run of the case `degradations` of `.ci/check-faults`, blocks took up to three views during the same fault.

## What remains

A rollback of both directories hides a restore of the data. An id directory without any record at first only caused a warning, and now [counts as lost state](bugs/read-only-key-directory-votes-twice.md#an-id-directory-that-is-emptied-at-each-start).
