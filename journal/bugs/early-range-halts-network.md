# An early range grew over pruned blocks

Found by a model that tested storage, retention and clocks, on 0.3.0.
All 32 early ranges were in use, and the last one expired first. The next early id extended range 31 over pruned blocks, and after a restart every validator waited for them for ever.

## Cause

`last_block_ms` still described the range that had expired, so the one before it looked recent.

## Fix

When the last range expires, `last_block_ms` is cleared, and the next early id starts a new range. The state is certified, so this applies only to proposals of version 4. A range that has already grown stays until its ids expire.

## Tests

`early_range_does_not_grow_after_a_later_one_has_expired` in `morrow-types`.
