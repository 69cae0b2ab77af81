# Observers without the first blocks stopped a converted key

A model that tested [a fix](window-forgets-announcement-before-upgrade.md) found it on real processes. The key was never replaced, and its list had two ready observers that had started after the validators had pruned. It never read the log again.

**Cause.** An observer counts a gap that no source can fill as missing blocks, which the check took for a node that is still catching up.

**Fix.** A ready observer is not behind if it refuses its first unindexed block as pruned.

If no node of a short list had the whole index, all had to answer at every start, so one dead observer stopped the key. All must still answer once, because the silent one may have the announcement.
The file now stores that they have. Later starts still ask, in case a longer list knows more, but one answer suffices.

**Test.** `node_that_has_answered_once_is_not_needed_again` shows the decision. `observer_with_a_permanent_gap_answers_for_a_converted_state_file` runs the first case, on a new state file with the mark of a conversion. Both steps of the finder's script pass, with and without retention.
