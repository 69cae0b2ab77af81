# After 16 recoveries, an idle key's state file refused a current archive

Found by a model that tested the [fix for evicted branches](evicted-branch-refuses-state-file.md). No release had it.

## How it showed

A key paid after one recovery, and all validators were then moved 18 times. `reconcile --archive` of a fresh export failed with "on different branches". With pruning, only `--skip-pruned` helped.

## Cause

A block lists only the latest recoveries. `check_archived_block` allowed for an eviction from the file's list, but not from the block's.
The blocks between would link the two lists, but the import checks only the last block of each commit. Two archives of one command that were that far apart were refused too.

## Fix

- An import commits before each recovery, so the file follows an archive's branches one at a time.
- A block that has evicted the file's latest recovery gets the rule for receipts: it must not be older than the file's first block of that branch.
- Two archives across such a gap are checked as in separate commands.

A payment from such a block is [listed with its branch](import-after-recovery-stops-short-list.md) for the next comparison with the log.

## Options

Accepting every undecidable block would let an abandoned archive mark a current file as lost.

## Cost

One more commit for each recovery in an archive.

## Test

`file_on_an_evicted_branch_imports_a_current_archive`, `archives_that_are_many_recoveries_apart_are_imported_together` and `abandoned_archive_that_has_evicted_the_fork_is_refused`.
