# An observer refused the kept blocks of an archive from before a generation

**Found by** a model that tested upgrades to release 0.5.0.

**Symptom.** `observe --import` failed at the first withdrawn block, even with a lower `--to-height`.

**Cause.** It took that block for damage.

**Fix.** If the block after a kept height does not verify, the import ends at that height, and warns.

**Test.** `observer_imports_the_kept_blocks_of_an_archive_with_withdrawn_ones`.
