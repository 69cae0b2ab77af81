# A gateway's attempt log

## The problem

A gateway of release 0.5.0 [stored no attempts](payment-engine.md#attempts), on the argument that the log decides every one of them. That holds for paying at most once, but four bugs needed more.
A generation removes the only trace of an acknowledged payment, another network cannot read the first one's log, and a pending transfer is in no block when a restarted gateway or `reconcile` is asked about it.

## Options

| Option | Verdict |
|---|---|
| Commit each group of attempts to the state file | A suspended command holds SQLite's only write lock, and would stop all payments. |
| A second SQLite file that all gateways share | A paused gateway would hold that lock. |
| Keep the log until its ids expire | About 4 GB for one slot at 100,000 payments a second, all of which a restart must read. |
| **An append-only file for each process, which the state file absorbs every 5 s** | Chosen. Concurrent requests share one sync, and the state file receives only the attempts that are open at that moment. |

The mark that each gateway already stored now names the first segment of its log that the state file lacks. A new segment is synced before the commit that names it, and older ones are deleted after that commit.
A missing or damaged segment therefore shows. That is the case beside a backup, and for a killed gateway of 0.5.0, and both get the earlier treatment: files, skips and switches wait until the slot ends.

A file's check used to ask the gateways for their attempts, and waited a slot for a paused one. It now reads their logs, so that protocol is deleted.

A repeat appends its attempt again. Otherwise it could be sent while the first request's write is still running, or after that has failed.

## Format 7

Release 0.5.0 would ignore a log when it enters a generation, so it must refuse the file. The conversion rewrites the summary and adds one table.
