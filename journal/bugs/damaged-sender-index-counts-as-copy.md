# Damaged sender index files counted as copies

A model suspected it from the code, and another proved it on real processes. The oldest sender file of three validators was damaged, or deleted, one after the other with 20 s in between.
Nobody noticed, `/safez` allowed the wipe of the fourth, and a new key could no longer pay. Without the damage it paid.

**Cause.** A validator claimed every run that it had loaded. The scrub and the periodic check covered only blocks, and a start reads only a run's header and last page.

**Fix.** The scrub reads every page of every run, and the periodic check compares each file's length. Either suspends a bad run, which ends the claim and starts the existing repair.

**Options.** One pass over blocks and index together would reach the index once in days, so it has its own passes. They start at the lowest run, which cannot be derived again.
Verifying all pages before a start claims them would block every member's wipe for minutes after each restart.

**Cost.** While both passes run, each gets half of `scrub_mib_per_second`. As with blocks, damage inside a file counts as a copy until the next pass reaches it.

**Tests.** In `senders`: `scrub_withdraws_the_claim_of_a_run_with_any_damaged_page` and `file_check_withdraws_the_claim_of_a_deleted_or_truncated_run`.
