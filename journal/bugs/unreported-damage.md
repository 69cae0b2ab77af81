# A validator claimed every block while storage had marked one as damaged

Found by the simulator: `chaos`, 7 validators, 60 views, seeds 9107105 and 9107545, as `false-whole`.

## Cause

Every read marks the block in which it finds damage, but the machine learned of the mark only from the read's error. Several operations of storage continue without a damaged block and drop that error:

- A repair compares its block with the header of the successor. Both seeds took this path.
- The file check reads the header above each gap.
- The sender indexer and the archive's uploader skip a damaged block.

The block was then missing for storage and present for the machine. The scrub visits only unmarked blocks, so nothing repaired it until a client or peer asked for it, or the validator restarted. Meanwhile the validator reported `is_whole`, and its peers counted it for `is_safe_to_stop`.

## Options

| Option | Result |
|---|---|
| Read the successor without marking it | Fixes the two seeds and no other path. An earlier fix of this kind, in `read_required_digest`, had left these paths open. |
| Derive damage from the inventory that follows each sync | An inventory lists a limited number of ranges, and a snapshot can predate a repair. |
| Call a listener from the mark | The simulator would need a queue anyway, because a mark can occur while its machine runs. |
| Record each mark, and let the driver take the records | Chosen. |

## Fix

`Store::mark_damaged` is the only function that marks a block, and it now also records the height. Each driver calls `take_damaged_heights` after every read, and before and after every sync of the data log. A node also reads once a second, which covers the uploader. The heights come highest first, so that the machine knows of a damaged successor before it fetches the block below. The file check no longer needs its own list of heights.

## Tests

`damage_that_a_write_finds_reaches_the_machine` runs both seeds. The storage tests that flip every byte and cut every file now also assert that each missing block is reported exactly once. Directed tests cover the repair and the file check, and the node's two ways of reporting.
