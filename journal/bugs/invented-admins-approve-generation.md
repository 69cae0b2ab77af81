# `recover install` accepted a generation that no admin had signed

A model that attacked the recovery's channel found it. A proposer listed its own keys as the admin keys, and signed with them. Every member could install that generation, and `propose` called it approved.

**Cause.** Approvals were counted against the keys in the document itself. Only `approve` compared those with anything.

**Fix.** `install` and `propose` need a quorum of the admins of the kept block, of the previous generation, of one of the member's shares, or of `--configuration`. The refusal of `propose` no longer prints the id.

**Rejected.** Requiring the member's own approval would lock out every absent member and every reader.

**Cost.** If the admin keys have changed after the kept block, `install --genesis` needs `--configuration`.

**Test.** `approvals_by_invented_admin_keys_do_not_count` in `crates/morrow-recovery/tests/proposals.rs`, and `fresh_key_replaces_a_configuration_that_no_data_directory_has`.
