# `recover prepare` abandoned the blocks that it should keep

A model that tested recoveries found it. Root had installed the genesis file, and `install --config` refused because of later blocks. The advised `prepare --catch-up-to` then moved them to an archive.

**Cause.** Every command entered the genesis file's generation as a start does, without the check of `install`.

**Fix.** `prepare`, `approve`, `export-index` and `observe --fill-validator` run that check first. `prepare` has `--abandon-up-to`, and both refusals say to restore the old genesis file.

**Rejected.** A start still needs no consent, because a validator that missed a recovery must return with only the new file.

**Cost.** A member that has missed one recovery, and has not started since, needs the flag in the next.

**Test.** `command_abandons_no_block_without_consent` in `crates/morrow-recovery/tests/stored_blocks.rs`.
