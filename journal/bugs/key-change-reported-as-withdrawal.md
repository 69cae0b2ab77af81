# Python's `restore_state` reported a withdrawn height after a change of keys

A model that tested the clients found it. A ledger that moved its cursor to the returned height would have skipped blocks.

**Cause.** The method compared whole rows of the trust table, so a further key counted as a withdrawal.

**Fix.** It compares only the generations, as the Rust client does. The guide says that the height can exceed the ledger's.

**Test.** `test_change_of_the_group_key_withdraws_no_height`.
