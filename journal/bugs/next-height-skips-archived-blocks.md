# A refusal named a next height beyond archived blocks

**Found by** a model that read release 0.5.0.

**Symptom.** A wiped validator whose archive began inside a pruned gap told readers to continue after the gap. `--skip-pruned` then passed blocks that it could have served.

**Cause.** Above the first stored height, the refusal ignored the archive.

**Fix.** It names the first archived height, if that is lower.

**Test.** `refusal_of_a_pruned_block_names_the_first_archived_one`.
