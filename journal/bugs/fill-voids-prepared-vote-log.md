# `--fill-validator` voided a prepared member's vote log

A model that tested recoveries found it. A member filled its disk with the new genesis file before its `install`, and could not vote for the first block, so none followed.

**Cause.** The fill entered the generation without recording the member's acceptance, unlike a start.

**Fix.** It [accepts the genesis file](prepare-abandons-without-consent.md) as the other commands do.

**Cost.** None.

**Test.** `fill_with_the_new_genesis_file_keeps_the_prepared_vote_log` in `crates/morrow/tests/node/generations/procedure.rs`.
