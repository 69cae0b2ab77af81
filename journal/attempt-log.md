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

## Cost

`scripts/measure-gateway-capacity 100000:12 250000:12` ran three times for each version, alternately, on a 32-core AMD EPYC virtual machine whose host had other tenants. The third run with the log waited most for that host.

| Offered for 12 s | | Without the log | With it |
|---|---|---|---|
| 100,000/s | Paid, in millions | 1.20, 0.97, 1.19 | 1.13, 1.17, 0.83 |
| | p99, ms | 845, 1,188, 1,084 | 1,364, 1,241, 1,566 |
| 250,000/s | Paid, in millions | 1.52, 1.49, 1.38 | 1.32, 1.08, 1.24 |
| | p99, ms | 1,652, 1,464, 1,386 | 2,032, 3,508, 1,928 |

The median capacity fell by 16%, from 124,000 to 104,000 payments a second. Lower rates were not measured.
