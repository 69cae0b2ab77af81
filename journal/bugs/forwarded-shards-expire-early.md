# Forwarded shards expired before the own shard arrived

A model that read the lanes of 0.3.0 suspected it, and a run on real processes showed it. Five of seven validators ran, and the path from the busy owner to one of them had a delay of 0.9 s.
No data was lost, but in four runs of 20 s the owner retransmitted 8 to 48 of about 300 batches.

## Cause

A validator decodes a batch only once its own shard is admitted, and it dropped the forwarded ones after 5Δ. With f validators down, a batch needs that validator's report, so it waited for a retransmission.

## Fix

Forwarded shards now wait for up to 100Δ. After 5Δ they are kept only while their sender uses at most a quarter of its memory limit.
A longer timeout alone would let hostile owners fill the limits of honest forwarders, with shards whose batch the victim never admits. Dropping a whole batch for one sender's excess would let a hostile forwarder evict it.

## Results

Three runs with this fix and [the one for pending batches](pending-batches-are-retransmitted.md) had no retransmission. Their p99 was 3.4 to 4.9 s, against 3.3 to 6.5 s before, on a busy machine.

## Cost

Old shards can take a quarter of a sender's limit from new ones.

## Test

`forwarded_shards_wait_for_a_late_own_shard` in `morrow-core`.
