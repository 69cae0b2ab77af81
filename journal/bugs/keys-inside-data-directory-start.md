# A validator started with its id directory inside its data directory

**Found by** a model that tested the operator's tools on real processes.

**Symptom.** With `key_file` in the data directory, `--check` passed, and a restored validator voted without a recovery.

**Cause.** Only an explicit id directory was compared with the data directory.

**Fix.** The default one is too. Such an installation needs an `id-directory`.

**Test.** Morrow `key_directory_inside_the_data_directory_is_no_id_directory`.
