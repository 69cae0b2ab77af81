# One lost object kept other nodes from fetching the later blocks of that archive

**Found by** a model that tested the archive of release 0.5.0 on real processes.

**Symptom.** A new archive and a new observer stopped at a damaged object of their only source.

**Cause.** Both fetch a gap from its start, and the source treated damaged heights as present.

**Fix.** A peer's answer begins at the next readable height. The API still answers `UNAVAILABLE`, and names that height in `morrow-next-height`, which an observer's repair now follows too.

**Rejected.** Answering `OUT_OF_RANGE` would report repairable blocks as pruned.

**Test.** Morrow `new_archive_and_observer_pass_an_object_that_is_lost_for_good`.
