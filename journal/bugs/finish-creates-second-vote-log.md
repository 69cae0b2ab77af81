# `dkg finish` created a second empty vote log

A model that followed other models' unproven leads found it in release 0.3.0.
A founder voted, restored a backup of its member directory, and repeated `step` and `finish`. Its validator then voted without recovering.

## Cause

The only record of the first `finish` was in the directory that had been restored.

## Fix

`finish` writes the keys but no vote log if either of two signs shows an outdated directory. The validator then recovers before it votes.

- The channel has held a message of this member that the directory lacked. `step` and `finish` record that.
- The channel has the member's signed `finished-INDEX.sig`. This covers a backup from after the last `step`, and a standby machine. Unsigned, the file would let anyone keep a new network from starting.

A backup from after the last `step` shows neither sign if the channel is restored with it. A first analysis concluded that both runs of `finish` then have equal inputs, and overlooked
the file system. `card` now records the creation time of `secret.key`, which a copy does not keep. `finish` refuses a copy until the operator states whether the validator has ever run.
It does not guess: founders that have only moved their directories need vote logs, or the network cannot start.

| Rejected | Why |
|---|---|
| Ask the validators, as a joiner does | Before the first start none answers, and that looks like a partition. |
| Create no vote log if any peer's port is open | The founders that finish after the first has started could never form a quorum. |
| Always refuse | The member may have no other way to its share. |

## Cost and limits

`finish` needs write access to the channel. A founder that was restored during the ceremony recovers even if it never voted, so it does not count toward the first quorum.

A snapshot of a disk or a machine keeps the creation time. If the channel is rolled back too, every input of the second `finish`
equals that of the first, so it must write the same files. That is an undeclared restore of a snapshot, as for any data directory. A directory of release 0.3.0 has no record either.

## Tests

`restored_member_gets_no_second_vote_log` and `member_restored_together_with_its_channel_gets_no_second_vote_log`.
