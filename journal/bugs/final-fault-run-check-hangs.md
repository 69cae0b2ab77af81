# `bench check` did not finish in the last run on separate machines

A model that read the journal listed it. One generator's check took over 138 s, and the [run](../machine-runs.md#sixth-run) was not repeated.

**Likely cause.** The check opened a new follower, with three connections, for every four blocks, even if it read the whole log. Through a proxy with a round trip of 60 ms, release 0.5.0 needed 44 s for 459 empty blocks, against 1 s on loopback. That run had 440 s of load under attack, and so up to 1,760 blocks in the short interval, which would take 170 s. Its logs are gone, so this explains the time but is no proof.

**Fix.** A single shard reads the log in one stream. Several shards keep their ranges, because they must agree on them without knowing the last height.

With it, the same 459 blocks took 2.7 s.

**Test.** `only_shard_reads_the_log_in_one_stream`.
