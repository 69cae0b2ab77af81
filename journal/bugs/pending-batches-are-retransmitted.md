# Owners repeated batches that their receivers were still checking

A model that tested overload on 0.3.0 saw a validator receive five times the ordered bytes, and suspected retransmissions.
A later run showed them. With 31 validators on two cores, a budget of 4 MB/s and 21,000 transfers a second, the owners made 1,118 batches and retransmitted 1,162.

## Cause

An owner repeats a batch once enough peers have acknowledged a probe behind it. A peer acknowledges a probe at once, while the batch can wait seconds for its signature check or its sync.
The copy was not checked again. But it used the link, was charged to the lane's rate, and a sharded one was encoded and forwarded again.

## Fix

Before the acknowledgement, a peer sends `BatchPending` with the lowest index of that lane that it is still checking or syncing. It then does not count for that batch and later ones.
Hostile peers gain nothing by it, because they could already withhold the acknowledgement.

| Rejected option | Reason |
|---|---|
| Delay the acknowledgement | It also paces answers and measures queues, which must not depend on a disk. |
| One flag for the lane, without an index | New batches could keep it set, and so prevent the repetition of a lost one. |

## Results

| | Before | After |
|---|---|---|
| Real processes: retransmissions for each batch | 1.48 to 1.66 | Under 0.01 |
| Real processes: received bytes of batches for each ordered byte, median | 2.5 to 2.9 | 1.1 |
| Real processes: acknowledged, of 546,000 | 60,321 to 64,337 | 61,866 to 66,774 |
| `slow-processors.toml`: acknowledged, of 254,749 | 112,911 | 143,864 |

The real runs alternated three times, on cores that other programs also used. So the fix saves traffic there, and adds no throughput.

## Cost

One new message, which is sent only in answer to a probe.

## Tests

`batch_that_waits_for_a_check_or_a_sync_at_its_receivers_is_not_retransmitted` and `lost_batch_is_retransmitted_while_its_child_waits_for_a_sync` in `morrow-core`.
