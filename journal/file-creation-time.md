# One exact rule for payment files

## The problem

Release 0.4.0 had 1,175 lines that guessed how a spreadsheet rewrites a reference. On pairs chosen to be hard, 7 of 9 edits paid twice, and 6 of 8 real series were refused.
A new `6.10` that was saved as the paid `6.1` was reported as acknowledged, and never paid. No guess can work: `1001` and then `INV-1001` are one payment or two, with identical input.

## Options

An exhaustive model of 155,352 small interruptions and rewritings gave:

| Rule | Overpaid | Underpaid | Unchanged file refused |
|---|---|---|---|
| Refuse equal contents in the whole history | 0 | 18,090 | 1,380 |
| A named batch whose paid references may not vanish | 0 | 27,810 | 0 |
| **The file's creation time** | 0 | 0 | 0 |

A batch's name is not in the log, so a restore loses it. Control totals do not change when references do. A fixed window refuses daily series and misses late reruns.
A default of the current time or the modification time would turn the rule off at exactly the rerun that needs it, so the flag is required.

All 17 hard pairs are now decided correctly, and `6.1` is refused.

## A rerun with a later time

The likeliest mistake is `--created "$(date -Iseconds)"`. With unchanged references the rerun is refused, because they were paid before that time. With every reference rewritten it would pay twice,
so the state file also remembers which files are unfinished.

| What identifies an unfinished file | Verdict |
|---|---|
| Its creation time | A job that writes three files in one second would finish all with one. |
| Its time and a digest of its contents | A rerun with one unpaid row corrected would never finish it. |
| **The ranges of state file rows that it has sent** | Chosen. A complete run clears the rows that it lists, and an expired attempt clears itself. |

Rows that the earlier file never sent do not refuse the later one. If both are then run, the earlier file is refused, because equal payments were made since its time.

Checking a file and recording its attempts are separate transactions, so two rewritings could both pass. Each recording therefore also reads the rows that were added since the check.
My first test of that started six commands together, and passed without the fix too. The present one checks two files before it pays either.

I also assumed that reading the log to its end was enough. A restored state file with only a validator that was behind paid two rows four times, with the right creation time. A repeated reference is safe there,
because its id has expired or is a duplicate, but a rewriting has a new id. A file now needs a quorum's height, or else a block that is recent by the local clock. Requiring the quorum would lock out a bank
that lists only its own validator. A payment in the few seconds that count as recent was still missed, even with a quorum listed.
The quorum now comes first. Without it, a block must be later than the check's start plus the 2 s that a hostile leader can add.

Once a gateway stored no attempts, a test paid twice: the gateway's `1001` waited in a paused validator's socket while a file paid `INV-1001`. No payment could be skipped, because a missing attempt only removes a refusal.

| Option | Verdict |
|---|---|
| Store each attempt before it is sent | Each payment would wait for a disk again. |
| An unsynced journal of attempts | Not built. It answers at once after a kill, but takes 800 MB a slot at 100,000/s, and a power cut still needs the wait below. |
| **The file asks, through a counter in the summary** | A gateway stores its open attempts with its next commit. If it was killed or is paused, the file waits until its ids have expired. A lock on one byte tells which marks belong to killed gateways. |

What remains needs a false statement or two writers that cannot see each other: a later time after the file was finished or the state file was restored, and a copy or a restored backup that sends
a rewriting while the original's transfers can still be ordered. In the first case the input equals that of next month's file. In the second, neither copy has a payment to see.

## The index

Format 6 stores each payment's block time, and indexes rows by their id's time. An index by contents would answer in time proportional to the file, but it would dirty one more random leaf for each
payment of a gateway. The keys by time are appended. The price is a scan of the key's payments since the creation time, in pages of 4,096, and only if some row is unpaid.
With an optimized debug build on four busy cores, a million took about 3.7 s.

A converted row has only its slot, and is refused if that contains the creation time. The conversion works in place and does not read the receipts. It lists the rows from the old index, because
only that proves that none is missing. A million rows took 6.0 s in that build. The file grew from 126 to 254 MiB, of which later payments reuse the freed part.

`scripts/measure-payments` ran alternately on release builds, on an otherwise idle machine with 32 cores:

| A million rows | 0.4.0 | This rule |
|---|---|---|
| First run, s | 24.1, 30.0, 26.6 | 21.0, 22.6, 23.6 |
| Rerun, s | 1.4, 1.4, 1.9 | 4.2, 4.5, 4.0 |
| State file, MiB | 126 | 188 |

The slow rerun was my simplification: I read the whole file before checking any row. The reader has its own thread again.
A second comparison then gave reruns of 2.4, 2.5 and 2.5 s against 1.7, 1.4 and 1.4 s, and first runs of 23.1, 21.6 and 22.1 s against 23.1, 22.5 and 23.7 s. A first run's CPU time fell from 76 to 58 s.

## Cut files

The reader appended a line break, so a cut row looked complete: 12,500 was paid instead of 12,500,000, and a cut reference was paid twice. The plan was to accept a missing line break whenever control totals agree.
But totals cover neither a reference nor a memo, so they excuse it only if the last column is another one.

Of 135 variants of two sample files, in the forms that people and spreadsheets save, 78 gave the expected totals and 57 were refused with their line or cause. None was misread.
