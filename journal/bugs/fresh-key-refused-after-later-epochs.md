# The offline ceremony refused shares that were two epochs after the data

A model that tested recoveries found it. `step` took each remaining share as proof that the offline change was superseded.

**Cause.** The change followed the last stored handover.

**Fix.** It [follows the configuration of those shares](fresh-key-needs-replaced-admin-keys.md).

**Rejected.** Skipping the check would give the fresh share a lower epoch than the share that it retires, and key files are erased by epoch.

**Cost.** None.

**Test.** `fresh_key_replaces_a_configuration_that_no_data_directory_has` in `crates/morrow/tests/node/reconfigure/group_keys.rs`.
