# An archive made the check of a lost import optional

Found by a model that tested the fixes of imports. A fix caused it, and no release had it.

## How it showed

A state file imported a lost receipt of a pruned block, a current receipt, and an archive of the new branch that ended below both. A client that reached one node then reported the lost payment as acknowledged.

## Cause

The [check of an imported block](lost-import-below-current-one.md) was optional unless the log had a recovery that the file had not seen. The archive showed the file that recovery.

## Fix

The check is mandatory if a recovery that the file did not know of at the import may have abandoned the block.

## Cost

Such a block needs timestamps from f + 1 members, or `--skip-pruned`. The first fix counted every known recovery, and so [refused some valid files](import-after-recovery-stops-short-list.md).

## Test

The last case of `lost_import_is_noticed_below_a_current_one`.
