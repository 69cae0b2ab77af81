# Two lost directories stopped the lookups in an intact one

**Found by** a model that tested the archive of release 0.5.0 on real processes.

**Symptom.** A transfer in the third directory got `busy` after the first two were deleted.

**Cause.** The search always probed the lowest height, and passed only one missing catalog.

**Fix.** It leaves out each directory without a catalog, bisects above it, and fails only after 64 of them.

**Test.** Archive `lookup_in_an_intact_directory_passes_any_lost_directories`.
