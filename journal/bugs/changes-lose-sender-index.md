# Changes of members lost the sender index

Found by a model that tested storage and the operator's tools on real processes.
Three quick replacements removed the holders of the index of pruned blocks, and new keys could not pay.

[`bugs/maintenance-loses-sender-index.md`](maintenance-loses-sender-index.md) describes the mechanism and what was changed.

## Test

`change_must_leave_enough_holders_of_the_sender_index`.
