# One late connection postponed the fetch of a hidden batch

A known issue from [a run on 150 machines](../needed-validator.md#one-late-connection). In the scripted test, a validator that every quorum needs sequenced a block 880 ms after the others.

## Cause

On a full link, a request waits for twice the longest recent delay of live data, because the batch may be queued. One sender can raise that delay.

## Attempts

The wait was limited to a multiple of the delay that f + 1 senders have had.

| Limit | Scripted lag, ms | `large-memos`, seeds 1 to 5: acknowledged |
|---|---|---|
| **None** | 880 | 45,332 |
| Four times that delay, for batches that a block needs | | 42,578 |
| Eight times, for those | 340 | 44,063 |
| Eight times, for all | At most 300, which passes | 42,696 |

The last one made `downloads_do_not_make_a_full_link_fall_behind` fail. When f hostile lanes really fill a link, only their connections are late, because each connection has its own queue.
The validator then fetched their batches twice, and [fell behind](downloads-duplicate-live-data.md). So the number of late senders does not tell a full link from a late connection.

## Fix

Their volume does. The delay of live data now counts only while at least 32 KiB of recent live data, and an eighth of it, was late. One connection of 150 carries far less, and f hostile lanes that fill a link carry more.

The scripted lag is at most 300 ms. Applied only to the batches that a block needs, the rule still failed that test. `large-memos` acknowledged 5% less in seed 1, and the same in seeds 2 to 5.
A peer that sends an eighth of all live data late still causes the longer wait, as a full link does. It remains limited to four response times.

## Test

`late_shards_of_one_peer_do_not_postpone_a_finalized_batch`.
