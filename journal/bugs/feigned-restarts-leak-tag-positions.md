# Feigned restarts leaked tag positions, and stopped receipts

A model that tested 150 processes on one machine found it. It explains [the halt on 150 machines](saturated-lanes-stop-receipts.md). With 49 validators on `flood-statements`, the target grew to 1.9 GB, and no receipt came for 48 s.

**Cause.** A report with a random number counts as a restart. `withdraw_tags` then renewed the sender's limit of unmatched tags, but kept the emptied positions. Only a sequenced block freed them, and every maintenance scanned them all.
Once that scan took longer than its period, it ran in every turn of the consensus thread. A turn takes one piece of bulk input, so the batches for the next block never arrived.

**Fix.** There are four parts.

1. A restart frees each position that only its tags have kept.
2. Maintenance frees the positions whose lease has ended. Candidates had no limit while a validator sequenced nothing.
3. The eviction of an available batch removes a range of statements. It scanned the whole lane, which hostile peers can fill.
4. After a tick of 20 ms of CPU time or more, the node gives input as much time, up to 1 s, before the next tick.

**Options.** A limit on the candidates of a lane was rejected: an owner with forks could make a voter forget the tags of a proposable batch, and so fail an honest leader's view. Scheduling maintenance from its end inside the machine needs a second reading of the clock, and covers only that timer.
The limiter uses CPU time, because wall time would block the timers after a pause. Limiting restarts per peer would leave statements of a real restart counted.

**Other quotas.** A restart does not renew the limit on named batches, because their payer stays. `guess_ancestors` still scans a lane's statements for each missing batch. The limits bound that cost, which was not measured.

**Tests.** The simulator's check `table-too-large` bounds statements, tag positions, requests, assemblies, rounds and proposals in every run. Without part 1, `feigned_restarts_grow_no_table_while_no_block_is_sequenced` fails it after 4.5 s with 156,100 positions.
The inbox and the verifier's queue are covered by the older limit on held bytes. `each_restart_frees_the_positions_whose_limit_it_renews`, `expiry_frees_candidates_and_the_limit_of_unmatched_tags` and `only_a_slow_tick_delays_the_next_one` test the parts.
