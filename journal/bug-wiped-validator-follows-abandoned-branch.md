# A wiped validator followed its first peer to an abandoned branch

A model that tested the fixes of recovery suspected this. Another confirmed it in scripted tests with seven validators.

## How it showed

After a recovery, a wiped validator reached the holder of the abandoned branch first. It stored that branch's blocks and then exited, or it entered the epoch of an abandoned handover.

## Cause

An empty log fits every branch, and one peer's certificate was enough to move it.

## Fix

A starting validator uses no single peer's certificate or handover until quorum - 1 members have shown their branch, or 10Δ have passed. Afterwards it refuses each block that the recoveries of f + 1 members exclude.

The timeout is needed because a validator can know only members that are down or replaced. If it hears from nobody but holders of an abandoned branch for that long, it still follows them.
It is then never ready, and exits once it reaches f + 1 others. `known_issue_isolated_validator_follows_an_abandoned_branch` runs that case.

## Cost

A validator that reaches fewer than quorum - 1 of the members that it knows starts to catch up 10Δ later. Until then a follower polls every member instead of three.

## Test

`wiped_validator_does_not_follow_its_first_peer_to_an_abandoned_branch` and `wiped_validator_takes_no_abandoned_handover` in `crates/morrow-core/tests/scripted/recovery.rs`.
