# A validator that missed a recovery cannot pass a pruned gap

Found by a model that tested the fixes of recovery.

## How it showed

An intact validator was down during a recovery, and until its peers had pruned the blocks after its tip. It never caught up. Release 0.3.0 jumped over the gap.

## Cause

The fix in `bugs/jump-hides-divergence.md` refuses every jump across a recovery. Without the pruned headers, the validator cannot tell whether its own last blocks were abandoned.

## Fix

Each block now [lists the height of every recovery](pruned-gap-hides-abandoned-blocks.md). The validator jumps if none of those that it missed is below its tip, and exits otherwise.
Allowing every jump would have restored the wrong answers.

## Test

`validator_that_missed_a_recovery_passes_a_pruned_gap` in `crates/morrow-core/tests/scripted/recovery.rs`.
