# A record of a cancelled change could be replayed

A model that tested member records on real processes found it. Validators forget the records of a cancelled change's admin keys. When a later change installed the same key, its versions began at 1 again,
so any member that had kept version 2 could publish it, and readmit a client that had been revoked in between.

A new record's version is now at least the block time at which the current epoch began. That time rises with every epoch and generation, and both runs of an HSM signature know it.
A validator is also not ready on a next record with a lower version, because a replay could otherwise stand in for the admin's publication.

| Option | Why not |
|---|---|
| Bit fields for the generation, the epoch and a counter | The number exceeds what JSON tools keep exact, and two sibling generations have the same count. |
| The clock of the admin's machine | An HSM needs the same version in two runs, and one wrong clock would outrank later epochs. |
| The epoch in the signature | It changes the format, and every handover would void every record. |

Cost: after epoch 0, versions are large numbers. What remains is a member that is skipped before it has published a next record. A replayed record of that key then applies until it publishes.

Tests: `record_version_exceeds_those_of_every_earlier_epoch_and_generation` and `record_from_before_the_current_epoch_is_no_next_record`.
