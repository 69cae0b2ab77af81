# A copy of release 0.5.0 forgot the announcement, and paid past the cutover after its upgrade

Found by a model that tested upgrades on real processes. A failover gateway with an outdated key file and a window of ten minutes read the announcement, was upgraded 20 minutes later, and repeated the successor's payment.

**Cause.** The conversion [finds the announcement](upgraded-copy-misses-announcement.md) only as a stored payment, which the window had removed.

**Fix.** The conversion marks a file that has forgotten payments, has skipped blocks, or belongs to a key in a token. Before it reads on, it asks whether the [announcer](skip-hides-announcement.md) has any transfer, which works also after pruning.
If so, it pays nothing until it has the updated key file. Of a full node list, f + 1 nodes must report that, so that hostile members cannot stop a key.

**Options (reasoned).** Listing the key's own transfers again would read its whole history, and fail at pruned blocks. A second announcement before the cutover would miss a copy that is upgraded later.

**Cost.** Such a copy stops at its upgrade, and not only at the cutover.

**Test.** `conversion_asks_for_the_announcements_that_release_0_5_0_may_have_passed` shows the mark, and `outdated_copy_skips_no_announcement` the query. The whole case needs the binary of release 0.5.0, so only the finder's script has run it.
