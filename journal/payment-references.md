# Paying a reference once

## The problem

An outside check paid references twice in five ways: a state file restored in place, a second state file, a successor
network, a reference and memo that a spreadsheet rewrote, and a single payment retried after its result was printed.
Equal single payments were also lost. There were two causes. Equal contents stood in for an identity, and a local file
was the only evidence, although no local check can detect that a file was rolled back.

## Which id a reference gets

| Option | Verdict |
|---|---|
| Random ids, and a better test for copies (change time, a counter in a second file) | A disk snapshot restores those too |
| Derive the id's random bits from the reference, and read the log before paying | Repairs a restore. Two copies still pick different times, and neither sees the other's transfer in flight |
| The same, and wait one lifetime before each payment | Five minutes a payment, and two copies that wait together still collide |
| Round the time to a grid whose ranges overlap | Two copies on either side of a grid line pay twice |
| A marker transfer as a lease on the key | Puts transfers that nobody asked for into every ledger |
| **Round the time to slots whose ranges are disjoint, and check all earlier slots first** | Only one id of a reference can be ordered at any time, so the network is the lock |

The slot comes from a certified header, which also removed the ids that a wrong client clock left unusable for hours. The cost is
a pause of about two blocks at the end of each slot, 0.7% of the time, and that all of a key's ids in a slot share one second.

## Checking earlier slots

The first plan only read blocks. At 20,000 transfers a second that is 290 GB for each idle day, and even empty blocks
cost a certificate check each. The ids are known, so they can be looked up instead: 262 lookups a day for each reference.
Lookups say nothing about other references, so they do not advance the cursor. Rather than estimate both costs, the two run
at once, from opposite ends. A key that pays rarely on a busy network must still read the log once in each retention period, or
skip it on its owner's word. Removing that needs validators to list a sender's ids of one second, which the key order of their
index would allow. It is not built.

## The database

SQLite was chosen over redb without building both, because several commands must use one record at once. It has a rollback
journal, not a write-ahead log: users restore with `cp`, and a log left by a kill would be replayed onto the restored file. A
journal has that hazard only after a kill inside a commit. So after any unclean end the file is checked, including a count of paid
rows that shares a page with the cursor.

A million rows, four local validators, on a shared 32-core machine with a load average of 50 to 250:

| Version | First run, s | Rerun, s | Peak memory, MB |
|---|---|---|---|
| JSON lines | 22.2 to 32.8 | 4.9 to 7.3 | 364 to 393 |
| SQLite, three passes over each row | 46.1 | 6.6 | 363 |
| Two passes, and no statement journals | 25.9 | 7.9 | 334 |
| Rows found by position, file checked while it is read, 131,072 pending | 27.3 to 40.1 | 2.5 to 3.0 | 427 to 487 |
| The same with 98,304 pending, and Merkle paths dropped on arrival | 21.5, 21.9, 38.1 | 2.6 to 3.2 | 374 to 398 |
| **The same with 81,920 pending** | 23.1 to 23.5 | 2.9 | 357 to 405 |

Alternating with the last row, JSON lines took 23.1 to 23.3 s and 385 to 393 MB. The file shrank from 378 to 108 MB, but a first
run takes 15% more CPU time and writes 1.4 GB instead of 0.4 GB.

I expected the random writes to the index to be the cost. In the rerun, a profile put half of the database thread's time in
searches of that index instead. More pending rows did not help. The load hides small differences, and I did not separate
the changes within one row of the table. A run that crossed the end of a slot took 27.3 s.

The example `load` pays random references through one `Payer` for 20 s. It sustained 20,000 a second in batches of 500 (p99 1.96 s)
and 5,000 a second singly with stored receipts (p99 2.17 s), against 1.11 s for `bench load` at 5,000 a second, one run each. A payment
waits for two commits, and a commit writes about one index page twice for each row. That is my guess at the difference; it is not profiled.

## Spreadsheets

Comparing contents cannot tell a rewritten reference from next month's rent. The guard now compares references. Letter case,
Unicode form and leading zeros are removed before the id is derived, so they are safe even after a restore. Dates, decimals and encodings
have no canonical form that keeps different references apart, so they are a heuristic with a flag for one reference.

`EUR,1,250` before an omitted memo has the right number of cells, so counting cells is not enough. The CSV parser does not report
quotes, so the reader keeps each line's bytes, and an unquoted short number after the amount is refused. Of 73 rewritten
copies of a sample file, none was misread.

## Tests

One test kills the command before each write, sync, unlink and send in turn. Another draws kills, edits, backups, restores, deletions and
concurrent copies from a seed, across the end of a slot. With the check of earlier slots removed, its first seed paid seven references twice.

## What a second check found

Another model repeated the original failures with real processes, and none recurred. Its variations found these:

| Input | Result | Change |
|---|---|---|
| `12,-` before a CRLF, `1,250 Euro`, `12,50 zł`, `1,5k` | The first digits were paid | No list of units is complete, so any short number after the amount is refused unless it is a date. The memo `2 chairs` now needs quotes there. `1,2500` is still 1 with a memo, because four-digit invoice numbers are common. |
| `INV–1` with an en dash, `O’B` | Paid again | Folded before the id is derived |
| A restore, and then `2027-01-05` as `1/5/2027` | Paid again | The likely originals are looked up too, including in the current slot |
| 100,000 rows with `--json \| head -1` | 18,080 rows unsent, with no message | An output error no longer stops the run |

A key that paid every few seconds was refused once retention passed its cursor, because lookups do not advance it. The listing
that "Checking earlier slots" proposes costs more than I assumed there: an index key hashes the sender with the id, so a validator
would have to read every transfer of that second, about 3.4 MB for each slot at 20,000 transfers a second. It needs an index by sender.

That index, and the state file that replaced this one, are in [sender-index.md](sender-index.md) and [payment-state-file.md](payment-state-file.md).
