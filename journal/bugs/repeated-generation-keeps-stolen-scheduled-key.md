# A repeated generation took the stolen key of a pending change

A model that attacked the fixes of release 0.5.1 found it on real processes. `offline-change.json` has no effect after the first generation. [A key from before a replacement is now refused](generation-keeps-stolen-key.md).

**Test.** `repeated_recovery_does_not_take_the_key_of_a_change_that_was_pending`.
