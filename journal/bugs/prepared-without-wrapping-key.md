# Old shares were erased although the new ones could not be unsealed

A model that tested the ceremony and changes of members found it in release 0.3.0.
Four members destroyed the wrapping key of a stalled change, and still said `prepared` 15 s later. The change activated, the old shares were erased, and no validator could start again.

## Cause

The check of the next key file unsealed it only if its bytes had changed. The erasure then trusted the share in memory.

## Fix

Each check now unseals the file and reads its `configuration.json`. The erasure repeats that check first, and erases nothing if it fails. After a restart, a key file that
may hold the current share and does not load has the same effect. A failed erasure sets `morrow_retired_keys`, and is repeated every 2 s.

Rewriting the file from memory was rejected. A validator reads `[sealing]` only at its start, so it could replace a file that the operator had just sealed with plaintext,
or with the output of an HSM that is being retired.

## Cost and limits

One `unseal_command` per heartbeat while a change is pending. A wrapping key that is lost in the last seconds before the handover does not stop it.
The old share then stays and the metric is 1, but the new share is only in memory.

## Tests

`lost_wrapping_key_or_configuration_ends_the_preparation` and `retired_share_stays_and_is_reported_until_its_replacement_loads`.
