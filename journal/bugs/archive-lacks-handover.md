# An archive verified without its handovers

A model that tested the operator's procedures found it. An archive from a wiped validator verified, but its offline import waited for ever for the
handover of epoch 1.

**Cause.** The export wrote whatever handovers were stored, nothing compared them with the blocks, and the import held back the later one.

**Fix.** `export` and `verify` fail if an epoch of the blocks has no handover. An import continues with a later handover, and stores earlier ones that
the directory lacks. An observer keeps asking for those.

**Options.** An unconditional refusal would make blocks impossible to archive once a handover is lost everywhere, so `--allow-missing-handovers`
exists. We first exempted archives without any handover, as release 0.2.0 wrote them. But this release wrote the same format if the directory has none,
and on real processes such an archive verified while its offline import hung. Refusing them all broke the archives of 0.2.0, which may be impossible to export again.
So `export` now writes format 3 for any block after epoch 0, and only formats 1 and 2 pass without their handovers, with a warning.

**Cost.** `verify` needs the flag for an archive of release 0.3.0 that has only some of its handovers.

**Test.** `missing_handover_is_refused_and_an_import_repairs_it` and `archive_without_any_handover_of_its_epochs_is_refused`.
