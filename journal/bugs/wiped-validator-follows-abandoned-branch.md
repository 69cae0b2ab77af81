# A wiped validator followed its first peer to an abandoned branch

A model that tested the fixes of recovery suspected this. Another confirmed it in scripted tests with seven validators.

## How it showed

After a recovery, a wiped validator reached the holder of the abandoned branch first. It stored that branch's blocks and then exited, or it entered the epoch of an abandoned handover.

## Cause

An empty log fits every branch, and one peer's certificate was enough to move it.

## Fix

A starting validator uses no single peer's certificate or handover until quorum - 1 members have shown their branch, or 10Δ have passed. Afterwards it refuses each block that the recoveries of f + 1 members exclude.

That timeout first ran from the start. A validator that heard from nobody but holders of an abandoned branch for 10Δ still followed them.
It now runs from the moment at which quorum - 1 members have sent any message. One of them is honest and took part in the recovery.

Requiring their answers instead would deadlock. Wiped members show no branch, and members without a share answer nothing.

Known members may have been replaced, so a handover needs only the contacts that must exist if its epoch has a quorum: its members that the validator knows, less f + 1.
The survey then starts again among the new members, and no new block is fetched until it ends.

## What remains

If an abandoned handover has replaced most known members, an isolated validator still enters its epoch. It stores no block and erases no share, and exits once it reaches the others.
No rule can avoid that. If the same handover were current, the validator would get the same messages, and would have to enter that epoch to find its members.
`known_issue_isolated_validator_ignores_an_abandoned_epoch_of_other_members` runs this case.

A validator that keeps running, cut off, through a whole recovery makes no new survey. It can take blocks that are abandoned, just as it could a moment before the recovery, and then exits like any other holder.
`known_issue_validator_that_is_cut_off_during_a_recovery_takes_no_abandoned_block` shows it, and it has not run on real processes. A new survey after each loss of contact was not built: it would delay the catch-up after every ordinary partition,
and could not help a validator that gets the same blocks just before the restore.

## Cost

A starting validator that reaches fewer than quorum - 1 members does not catch up until it does. It could not vote or become ready before either. Until then a follower polls every member instead of three.

## Test

`isolated_validator_does_not_follow_an_abandoned_branch`, `wiped_validator_does_not_follow_its_first_peer_to_an_abandoned_branch` and `wiped_validator_takes_no_abandoned_handover` in `crates/morrow-core/tests/scripted/recovery.rs`.
`starting_member_takes_a_handover_only_once_it_reaches_enough_of_its_members` in `departures.rs` beside it.

**Later.** [Generations](../generations.md) removed the cause, and replaced the tests named here.
