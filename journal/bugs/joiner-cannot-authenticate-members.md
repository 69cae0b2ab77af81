# A joiner that only dialed could not authenticate the members

A model that tested the ceremony and changes of members found it in release 0.3.0.
In a change that added a joiner and replaced every identity for the second time, the joiner stayed at height 0.

## Cause

The members listened with the current epoch's identities. The joiner knew only those of genesis and of the next epoch.

## Fix

A joiner's `finish` stores the current configuration, which the channel proves, as `parent-configuration.json`. Its identities get the same access as others from a key file: they may prove a handover.

Writing the handover to the data directory was rejected, because the joiner's validator may be running and hold its lock.

## Cost and limits

One more public file. By reading, a related case remains: a member that has replaced its identity and missed the handover listens with the old key, so it must be able to dial one peer.
Alternating the listener's identity would let an unsubmitted change disturb an ordinary restart.

## Tests

`joiner_that_only_dials_connects_during_a_second_replacement_of_every_identity`.
