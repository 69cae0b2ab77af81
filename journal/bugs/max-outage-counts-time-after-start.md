# `max_outage_seconds` counted the time after a start

A model that tested the core found it on real processes. A validator started within the setting of the network's last block, and fetched that block. The stall went on, and it then asked for `confirm-time`.

**Cause.** The limit advanced with the monotonic clock only from a block that was within 30 s of the wall clock. That condition protects the step budget, and the limit does not need it.

**Fix.** The limit advances from each block, from the moment at which it arrives.

Counting from the start, up to the start's wall clock, would also excuse the time until the block arrives. It was rejected: a validator that started ahead would believe its clock after it had run for as long as its error.

**Cost.** The time between a start and the arrival of a missed block still counts.

**Test.** `max_outage_counts_no_time_after_an_old_block_is_fetched`.
