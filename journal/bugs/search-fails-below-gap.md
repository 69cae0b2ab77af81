# A search failed for blocks below a gap

A model that tested the clients found it. An observer had old blocks, then a gap, and the validators had only recent ones. A search for an old block failed whenever a probe fell into the gap.

**Cause.** Every missing block counted as part of a pruned prefix.

**Fix.** If the search ends beside a missing block, it starts again below its lowest missing probe. It stops at the lowest first height that a node reports, because a pruned prefix would otherwise cost the square of the probes.

**Test.** `search_proves_each_block_whose_predecessor_is_available`.
