# A sync within the delay bound disconnected its validator

A model that read the core found it. Δ includes the disk syncs and can be 10 s, but a disk counted as stalled after 5 s, and its validator then dropped all messages. Three scripted validators with syncs of 6 to 9 s finalized 14 blocks in 35 views.

**Fix.** The limit is at least 2Δ of the current epoch. The views in which a validator may have reported lost batches follow the same limit.

**Cost.** With Δ above 2.5 s, a stalled disk is reported later, and more writes wait in memory.

**Test.** `sync_within_the_delay_bound_is_no_stall`.
