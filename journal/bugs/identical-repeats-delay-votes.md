# Copies of one transfer cost quadratic time

A model that tested the limits found it. Half a million copies of one transfer a second kept the consensus thread busy, and delayed every bank's receipts.

**Cause.** An entry took 32 repeats. Each further entry had the same hash, and every submission probed them all.

**Fix.** A transfer has one entry. Its repeats are already charged to their clients. Refusing repeats above a limit was rejected, because one client could then get another's retry refused.

**Test.** `any_number_of_repeats_is_sent_once`.
