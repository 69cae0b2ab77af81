# A lost group key ended the network if the data preceded the admin keys

A model that tested recoveries found it. All data was restored from before the change that named separate admin keys, and two of four members had lost their key directories. No quorum could sign the offline change.

**Cause.** An offline change replaced the configuration of the last stored handover, and no data had the later one.

**Fix.** `card`, `propose` and `approve` take `--configuration` with `--offline`, and `card` records it for `step` and `finish`. The genesis file's latest generation needs no flag.
Without the flag, a member whose share shows other admins, or is two epochs ahead, refuses and names its file.

**Rejected.** A copy of each handover in the key directory would be missing in every existing directory, and in each backup, which precedes the handover.

**Cost.** Nothing certifies that file, so each admin vouches for it.

**Test.** `fresh_key_replaces_a_configuration_that_no_data_directory_has` in `crates/morrow/tests/node/reconfigure/group_keys.rs`.
