# A ledger feed, and incoming payments

## Problem

A trial as the largest bank had to write its own PostgreSQL loader, which caught up at 45,000 transfers a second. It found no filter for incoming payments, no receipt for them, and no way from a time to a height.
The example ledger applied about 12,000 transfers a second, below the base load.

## The sink

| Question | Choice | Rejected |
|---|---|---|
| Exactly once | Rows and a cursor commit together, under the cursor's row lock. | `ON CONFLICT DO NOTHING` excludes `COPY`, and would keep a withdrawn row whose sequence number a generation uses again. |
| Daily totals | A view over a BRIN index, which cannot disagree with the rows | A table with one upsert for each pair of accounts. With millions of accounts that is a random write for most transfers. Not measured. |
| A new generation | Move the rows to `withdrawn_transfers` once the genesis file accepts it. | Deleting them would hide what a bank must reverse. |
| TLS | Required for a remote server, unless the URL disables it | The library's default prefers TLS and falls back silently. |

One binary `COPY` takes the queued blocks for up to a second. Three runs over 1.5 million transfers gave 267,466, 267,013 and 275,930 a second at a load average of 40 on 32 cores.
The sink took 2.5 µs of CPU time for each, so parallel connections were not tried.

## Searches

A receipt by sequence number and a height by time are binary searches over verified headers, in the client. They need no new call, so they also work with validators of 0.4.0, and no node's index is trusted.
The price is up to 29 requests for ten years of blocks, each with a block's first chunk. A search that ends beside pruned blocks fails, because only the previous header proves that a block is the first at its time.
The gateway answers 202 and not 404 for a position beyond the log, since a node's latest header proves no absence. The first choice, 503, failed the contract test, and a proxy could have taken it for an outage.

The filter by account runs after verification. A filter in the validator would save bandwidth, but could omit a payment unnoticed.

## The example ledger

It now reads and writes each balance once for each block, with a larger page cache. On a busy machine that gave 16,800 to 17,600 transfers a second in three runs, against 12,900 in one run before.
The runs did not alternate, and the two changes were not timed apart. A quarter of the profiled time was the Python client's decoding.

Python's collector also rescanned each block's transfers, so the example raises its threshold. On an idle AMD EPYC, in three alternating runs over 400,000 transfers, that took it from 22,600 to 24,700 a second to 24,900 to 26,000.
On an overloaded machine it saved a sixth of the CPU time, and the example reached only 12,900 to 14,200 a second. So it meets its target of 20,000 only with a core of its own.
