# One peer's abandoned handover erased a current share

Found by a model that looked for the cause of [abandoned departure notices](offline-member-keeps-share.md#notices-of-an-abandoned-branch) elsewhere. A scripted test confirmed it; it was not run on real processes.

## How it showed

A member was cut off before a handover. One peer then gave it that handover and the certificate of the next block, and it erased its share at once. If a recovery had abandoned both, that share was current.

## Cause

The erasure relied on certificates alone, and those of an abandoned branch stay valid.

## Fix

The erasure also waits until quorum - 1 members of the new epoch have sent a message of that epoch in this run. Those members could certify blocks with this one, so the epoch is running.

Repeating the survey in each epoch would have delayed every handover. Waiting for 2f members of the previous epoch would let one silent member suspend all erasure.

## Cost

None while the network makes blocks. A validator that starts alone keeps a retired share until it reaches a quorum, and `morrow_retired_keys` is 1 meanwhile.

## Test

`isolated_member_erases_its_share_only_once_a_quorum_is_in_the_next_epoch` in `crates/morrow-core/tests/scripted/departures.rs`.
