# Backups from before a resharing could not resume

Found by a model that tested the ceremony and changes of members, on release 0.3.0.

## How it showed

Every data directory was restored to a point before a resharing. All validators stayed followers, with "no key file holds the share of epoch 0".

## Cause

The shares of the restored epoch were erased, and the handover to the current shares was lost with the data.

## Fix

`morrow reconfigure recover` derives an empty handover block from the last stored block and the configuration beside the share. The members exchange stored votes for it
through a directory. The group key never changes, so the certificate verifies against genesis like any other. The command also marks the vote log as lost.

## Options

- Requiring an archive after each resharing helps only members who have made one.
- A copy of the old handover in the key directory is not enough, because the blocks below it, and so the duplicate window, are gone.
- Exchanging the votes between running followers fails if the change replaced members or identities, which the restored epoch does not admit.

## Cost

One more command. Changes of parameters since the resharing are lost with their blocks. The test covers one resharing among the same members. One run on real processes also resumed from backups that preceded two changes, which replaced a member and added another.

## Test

`backups_from_before_a_resharing_resume_through_a_new_handover` in `crates/morrow/tests/node/reconfigure/recovery.rs`.
