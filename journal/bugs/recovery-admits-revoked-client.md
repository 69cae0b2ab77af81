# A revoked client read the log during a recovery from backups

A model that attacked the fixes of release 0.5.1 found it on real processes. Records lost their clients only with the new genesis file. [A validator without its votes now withholds them until it is ready](restore-readmits-revoked-client.md).

**Test.** `revoked_client_does_not_return_with_backups_of_every_directory`.
