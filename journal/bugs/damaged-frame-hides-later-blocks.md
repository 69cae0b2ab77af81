# A repair dropped the blocks that follow a damaged frame

**Found by** a model that read the archive of release 0.5.0.

**Symptom.** A repair from the store's own object ended at its first damaged frame. Without a peer that had them, the later blocks stayed unavailable, although they were intact.

**Fix.** The repair seeks to each further height, and publishes every run of valid blocks.

**Not covered.** `recover prepare` still reads an object only up to its first damage, and refuses to abandon the rest without consent.

**Test.** Archive `blocks_after_a_damaged_frame_are_restored_from_their_object`.
