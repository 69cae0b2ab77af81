# An archive verified without its handovers

A model that tested the operator's procedures found it. An archive from a wiped validator verified, but its offline import waited for ever for the
handover of epoch 1.

**Cause.** The export wrote whatever handovers were stored, nothing compared them with the blocks, and the import held back the later one.

**Fix.** `export` and `verify` fail if an epoch of the blocks has no handover. An import continues with a later handover, and stores earlier ones that
the directory lacks. An observer keeps asking for those.

**Options.** An unconditional refusal would make blocks impossible to archive once a handover is lost everywhere, so `--allow-missing-handovers`
exists. Archives of release 0.2.0 have no handovers, so `verify` accepts an archive without any, and lists the missing epochs.

**Cost.** `verify` needs the flag for an archive of release 0.3.0 that has only some of its handovers.

**Test.** `missing_handover_is_refused_and_an_import_repairs_it`.
