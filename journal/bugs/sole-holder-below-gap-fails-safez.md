# One holder below a gap made `/safez` fail everywhere

A model that attacked the fixes found it on real processes. It is a regression of [the rule for history below a gap](backfill-below-gap-stores-forged-blocks.md). One member had blocks of a retired key below a gap, and its peers were wiped in turn. None of them became whole again.

**Cause.** That member's claim kept the range from counting as pruned, and its block could not get f + 1 headers.

**Fix.** A claim at a height of a retired key no longer keeps a range missing once its attempt has failed. The range counts as pruned, and is requested again while a peer lists it.

**Test.** `unprovable_block_of_a_retired_key_counts_as_pruned_after_its_attempt`.
