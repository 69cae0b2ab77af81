# `seal` succeeded although it had skipped a share

A model that tested the operator's tools found it. With two shares from release 0.2.0, one call of `unseal_command` failed. `seal` warned and exited with 0.
The operator then destroyed the wrapping key of the old label, and with it the current share.

**Cause.** `KeyStore::open` tolerates a key file that does not load, because a retired share's wrapping key may be destroyed. `seal` listed only the loaded files.
`recover` likewise saw one share of two, and did not ask for `--share`.

**Fix.** The store keeps the error. `seal` seals the other files and fails, and `recover` requires `--share`.

**Options.** Sealing each file by its path could give a misplaced share the label of another.

**Cost.** `seal` fails while an abandoned share without a wrapping key awaits its erasure.

**Test.** `key_files::seal_and_recover_fail_if_one_of_two_shares_does_not_load`.
