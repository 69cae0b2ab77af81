# After 16 recoveries, an idle key's state file refuses a current archive

Found by a model that tested the [fix for evicted branches](bug-evicted-branch-refuses-state-file.md). No release had it. **This bug is open.**

## How it showed

A key paid after one recovery, and all validators were then moved 18 times. `reconcile --archive` of a fresh export failed with "on different branches". With pruning, only `--skip-pruned` helped.

## Cause

A block lists only the latest recoveries. `check_archived_block` allows for an eviction from the file's list, but not from the block's.
The blocks between would link the two lists, but the import checks only the last block of each commit.

## Options

None was built. Accepting every undecidable block would also accept an abandoned one. Restoring the evicted recoveries from the archive's earlier blocks looks sound.
By reading, archives that each span fewer than 15 recoveries, imported in turn, avoid the refusal.

## Test

`known_issue_file_on_an_evicted_branch_imports_a_current_archive` is expected to fail.
