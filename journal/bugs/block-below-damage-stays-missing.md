# A readable block stayed missing below a damaged one

A model suspected it from the code, and another proved it with a storage test. A block that a read error had marked did not return while its successor was damaged, even if it was the last copy.

**Cause.** A block returns only if it links to its successor, which had to be intact. The files can still hold an abandoned block at a missing height.

**Fix.** The check follows the headers down the gap, past blocks whose transfers are damaged. Below a damaged header it continues at a height that was stored until damage marked it.
The manifest lists those heights. A start forgets the ones above its highest block, and only those can be abandoned.

**Options.** The recoveries in a block's header do not show a fork of release 0.3.0. A list in memory alone would fail after the restart that follows most outages of a volume.

**Cost.** Each check reads up to four damaged blocks of a gap, instead of one, and stops there. The manifest has a further optional value.

**Tests.** In `read_errors`: `readable_block_returns_although_its_successor_stays_damaged`, `readable_block_returns_below_a_damaged_header` and `abandoned_block_does_not_return_below_a_damaged_header`.
