# A copy of release 0.5.0 forgot the announcement, and paid past the cutover after its upgrade

Found by a model that tested upgrades on real processes. A failover gateway with an outdated key file and a window of ten minutes read the announcement, was upgraded 20 minutes later, and repeated the successor's payment.

**Cause.** The conversion [finds the announcement](upgraded-copy-misses-announcement.md) only as a stored payment, which the window had removed.

**Fix.** The conversion marks a file that has forgotten payments, may have skipped blocks, or belongs to a key in a token. Before it reads on, it asks whether the [announcer](skip-hides-announcement.md) has any transfer, which works also after pruning.
If so, it pays nothing until it has the updated key file. If f + 1 members count none, it goes on, so hostile members cannot stop a key. Otherwise one node's report stops it.

**Failed first.** The first version needed f + 1 such reports, and went on when nodes did not answer. A model that tested it let the copy reach only its own validator, and it paid twice.
A lagging node also ended the check for good, a silent one of a short list delayed each start by 20 s, and a skip by release 0.4.1 set no mark.
It now needs a quorum of nodes that have caught up, or of a shorter list one with the whole index, and then gives the others 1 s. The mark stays until f + 1 members, or all listed nodes, have counted every height.

**Limit.** If enough nodes lack the index for good, as in a log that a release before 0.4.0 has pruned, the key pays. Otherwise it never could.

**Options (reasoned).** Listing the key's own transfers again would read its whole history, and fail at pruned blocks. A second announcement before the cutover would miss a copy that is upgraded later.

**Cost.** Such a copy stops at its upgrade, and not only at the cutover. Each marked file pays only once enough nodes have answered.

**Test.** `conversion_asks_for_the_announcements_that_a_skip_may_have_passed` shows the mark, `outdated_copy_skips_no_announcement` the query, and `silent_or_lagging_nodes_do_not_show_that_a_key_is_not_replaced` the decision. The whole case needs the binary of release 0.5.0, so only the finder's script has run it.
