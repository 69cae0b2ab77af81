# A lagging validator waited for download sources that had died

A model that tested 150 processes found it. It paused 49 validators, resumed them, and killed 49 others 3 s later. Receipts then stopped for 7 to 23 s, because the quorum needed a validator whose downloads did not advance.

**Cause.** A request was hedged after two or four median response times, up to 160Δ, whatever became of its peer. A reconnection or a busy processor raised that median, and only further answers lowered it, so it also outlived the catch-up.

**Fix.** There are three rules.

1. A request to an inactive peer is overdue at once, and does not count toward the limit on attempts, if any peer is active.
2. While none of the median's samples is a chunk of 32 KiB or more, the next block is hedged within 10Δ. Such duplicates fill no link.
3. After a minute without a download, the median is forgotten.

**Options.** Ending the attempt was rejected: a full link delays heartbeats too, so chunks in flight would be discarded, and the failure would count toward the 16 that allow a jump. A fixed limit on the hedge delay would double the traffic of a slow link.

**What remains.** With large, slow chunks, a source that stays active and silent still costs four median response times.

**Tests.** `dead_sources_delay_a_block_by_one_inactivity_timeout`, `only_slow_large_chunks_delay_a_hedge_beyond_the_fetch_timeout` and `slow_answers_of_an_earlier_catch_up_delay_no_hedge`. Each measured 16 s before the fix. `silence_of_all_peers_adds_no_attempt` guards the exception of rule 1.
