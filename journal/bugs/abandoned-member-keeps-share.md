# A removed member with abandoned blocks kept its share

Found by a model that tested the operator's procedures on real processes.

## How it showed

A validator was down during a recovery that abandoned its last blocks, and was then removed. It started again and reached all its former peers. After 45 s it had neither erased its share nor exited.

## Cause

An earlier fix ignored each departure notice that conflicts with the own log, although that log can be the abandoned side.

## Fix

A removal now takes [2f + 1 notices](offline-member-keeps-share.md#notices-of-an-abandoned-branch), one of which is from the current branch. So the own log is no longer consulted. That has no further cost.

By reading, a member whose abandoned branch has already reached the epoch of its removal cannot enter that epoch again, and still only reports its share.

## Test

The last assertion of `notices_of_an_abandoned_branch_do_not_remove_a_member` in `crates/morrow-core/tests/scripted/departures.rs`.
