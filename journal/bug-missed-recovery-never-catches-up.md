# A validator that missed a recovery cannot pass a pruned gap

Found by a model that tested the fixes of recovery. It is open.

## How it showed

An intact validator was down during a recovery, and until its peers had pruned the blocks after its tip. It never caught up. Release 0.3.0 jumped over the gap.

## Cause

The fix in `bug-jump-hides-divergence.md` refuses every jump across a recovery. Without the pruned headers, the validator cannot tell whether its own last blocks were abandoned.

## Options

Allowing the jump restores wrong answers, which are worse than a validator that stays unready. Peers could instead store the height of each recovery, and f + 1 of them could confirm that
none is below the validator's tip. That was not tried. With an empty data directory the validator catches up, so export an archive of its history first.

## Test

`known_issue_validator_that_missed_a_recovery_passes_a_pruned_gap` in `crates/morrow-core/tests/scripted/recovery.rs`.
