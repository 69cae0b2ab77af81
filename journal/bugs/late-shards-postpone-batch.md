# One late connection postpones the fetch of a hidden batch

A known issue from [a run on 150 machines](../needed-validator.md#one-late-connection), and still open. In the scripted test, a validator that every quorum needs sequences a block 880 ms after the others.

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
The validator then fetched their batches twice, and [fell behind](downloads-duplicate-live-data.md). So the number of late senders does not tell a full link from a late connection. Their volume might, which was not tried.

## Test

`known_issue_late_shards_of_one_peer_do_not_postpone_a_finalized_batch` is expected to fail.
