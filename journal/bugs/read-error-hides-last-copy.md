# Readable blocks below a permanent gap never returned

A model that tested the operator's tools found it. A validator that keeps every block was down for longer than its peers' retention period, and
started while reads of its segment failed. It never served its earlier blocks again, although they were intact.

**Cause.** The periodic check walked each gap from its top, and stopped at the first height that was never stored. The start had also forgotten
that the heights were once held, because a recovery can abandon the blocks above the highest one.

**Fix.** The manifest lists the heights that a start has dropped. Where no link is available, the check continues at the highest block that was
previously held, or at the highest dropped block that the recoveries of the current highest block include. It refuses dropped blocks that
do not link to the block below them, and waits for the repair of a damaged successor.

**Options.** Keeping the heights as previously held would serve the blocks of an abandoned branch.

**Cost.** An optional value at the end of the manifest, within format version 4. Each check reads up to 7 further heads for a gap with dropped blocks.
Blocks [after the last manifest](read-error-hides-unindexed-blocks.md) are not covered. Blocks of [an unrecorded fork](dropped-block-of-unrecorded-fork-returns.md) can return.
A model that tested this fix saw that `morrow_peer_pruned_blocks` still counts blocks after they were taken back (3 of 3 runs). [Fixed later](returned-blocks-count-as-pruned.md).

**Tests.** The four `read_errors::*_below_a_gap`.
