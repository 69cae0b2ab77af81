# `--skip-pruned` can pass a cutover's announcement

Found by a model that tested [the announcement](old-release-pays-past-cutover.md) on real processes. **It is open.**

An idle copy with an outdated key file skipped the pruned block, and repeated its successor's payment.

**Cause.** The log has the announcement once, and a skip replaces a proof with the user's word. That word now includes that the key file is current, which is no fix.

**Options (reasoned).** Announcing again within each retention period would make a retired key send transfers for ever, and a payer does not know that period.
A successor could instead announce again whenever a node has pruned the last announcement. That is the next thing to try, but helps only while it runs, and still never ends.

**Test.** The expected failure `known_issue_copy_that_skips_the_announcement_stops_at_the_cutover`.
