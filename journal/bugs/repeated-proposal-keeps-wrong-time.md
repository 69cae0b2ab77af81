# A repeated proposal keeps a wrong time

**This is open.** `recover propose` keeps an earlier proposal that has one approval and differs only in its time, because members may have installed it.
If the proposer's clock was wrong, its own approval suffices for that. The others refuse the time and advise a check of the clocks, but the corrected proposer gets the same id again.

A model found this by reading, and `known_issue_repeated_propose_replaces_a_wrong_time` shows it with an error of one hour. Deleting `generation.json` ends it, and the test checks that too.

No fix was tried. Replacing every proposal with less than a quorum of approvals would be wrong, because the proposer's copy of the channel can lack some.
