# `archive stream` stopped at a damaged object beside its repair

**Found by** a model that tested the archive of release 0.5.0.

**Symptom.** A repair with other heights leaves the damaged object in the store, and the command could choose that.

**Cause.** It used the first file with the height.

**Fix.** After an error it continues with another file that has that height, and warns.

**Test.** `stream_takes_a_damaged_block_from_another_archive`.
