# A corrupt extent was never repaired

A model that tested storage, retention and clocks found it. With `EUCLEAN` on one transfer's bytes, lookups stayed `busy`, and the next start failed.

**Cause.** Only `EIO` from a read counted as damage.

**Fix.** `EIO`, `EUCLEAN` and `EBADMSG` count as damage after three attempts, also when a file is opened or measured.

**Options.** Treating every error as damage would discard blocks when the process runs out of descriptors.

**Cost.** None.

**Test.** `read_errors::corrupt_extent_is_damage_and_does_not_prevent_a_start`.
