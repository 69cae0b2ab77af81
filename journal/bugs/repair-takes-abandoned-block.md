# A repair or a backfill took an abandoned block

A model that tested [the fix for many recoveries](many-recoveries-lock-history.md) found the exit. The model that fixed it confirmed the stored block in a scripted test.

## How it showed

A hostile peer answered the request for a damaged block with an abandoned one. Storage refused it, and the validator exited. If the successor was missing too, the validator stored the block, and would have served it.
That took a fork which the latest block does not list: one before the last 16 recoveries, or one that no recovery recorded.

## Cause

The machine knew the required digest only below a block that it had fetched in the same run. And it took a lower block as soon as one round of requests for the successor had failed, which isolation is enough to cause.

## Fix

- Storage gives the machine the digest that the stored successor names: at a start for each gap, and with each report of damage.
- A block waits for its successor, unless a quorum has refused the last block of its gap. Only then is there no hash chain.
- Such a block of an evicted branch waits until the branch's id is restored from an older block.

Dropping a refused block in storage would have avoided the exit, but the machine would already have taken the next lower digest from it.
Refusing every block without a hash chain would lose all history below one lost block.

If a quorum lacks both the successor and the block that lists the branch, or no block lists it, nothing distinguishes two certified blocks, and the validator takes the first.
`known_issue_backfill_below_a_lost_block_stores_no_block_of_an_unrecorded_fork` shows it for a fork from undeclared rollbacks of a quorum. It has not run on real processes.

## Cost

One read of a header for each gap or damaged block. Blocks below a lost one are fetched only while quorum - 1 peers answer.

## Tests

`repair_stores_no_abandoned_block_of_an_evicted_branch`, `repair_follows_the_hash_chain_past_an_unrecorded_fork` and `restarted_backfill_follows_the_hash_chain_past_an_unrecorded_fork` in `crates/morrow-core/tests/scripted/recovery.rs`.
