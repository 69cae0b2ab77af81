# After a gateway's upgrade, a paid request with a deadline conflicted with itself

A model that tested upgrades found it. A gateway of 0.4.1 had read a payment that an upgraded gateway made with `expires_at_ms`. After its own upgrade, it answered the identical request with 409.

**Cause.** Release 0.4.1 hashed the whole memo, and later ones omit the deadline. The conversion copied the old digest.

**Fix.** If the digest of a converted row differs, it is compared with the old digest of the request, and computed again from any stored receipt or transfer.

**Options.** Doing that in the conversion would read every receipt, and miss the files that release 0.5.0 has converted.

**Open.** A file that has stored neither still reports a conflict for a repeat with another deadline, because the old digest hides the first one. That conflict says that the reference is paid, and has the receipt while a validator retains it.
A gateway that stores receipts fetches that one after the conversion, and then answers with it. Fetching it before each such answer is a fix that is left to try for other processes. After pruning, nothing tells another deadline from another memo.

**Test.** `converted_digest_that_includes_a_deadline_is_no_conflict` and `converted_digest_without_a_stored_receipt_is_no_conflict`. The expected failure `known_issue_converted_digest_is_no_conflict_for_another_deadline` shows what stays open.
