# Observers without the first blocks stopped a converted key

A model that tested [a fix](window-forgets-announcement-before-upgrade.md) found it on real processes. The key was never replaced, and its list had two ready observers that had started after the validators had pruned. It never read the log again.

**Cause.** An observer counts a gap that no source can fill as missing blocks, which the check took for a node that is still catching up.

**Fix.** A ready observer is not behind if it refuses its first unindexed block as pruned.

**Kept.** If no node of a short list has the whole index, all must answer, because the silent one may have the announcement. The finder's script also stops one observer, so its second step still fails, with an error that names the cause.

**Test.** None in the project, because the case needs a state file that release 0.5.0 has written on a live network. The first step of the finder's script passes.
