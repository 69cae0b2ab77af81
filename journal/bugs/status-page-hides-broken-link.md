# The status page named nobody when a broken link used up the margin

**Found by** a model that followed the manual of release 0.5.0 on real processes, with a browser.

**Symptom.** It showed no margin, no problem and no bank to call. `/safez` named no validator either.

**Cause.** The margin subtracted broken links, but the calls came from each member's own state.

**Fix.** The report and `/safez` list the pairs without timely votes, and the table shows relays. The page lists the end with more broken links, so that one member's false claims do not put every bank on the list.

**Test.** Page test `test_known_causes_name_their_banks`.
