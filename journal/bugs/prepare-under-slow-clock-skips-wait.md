# One `prepare` under a slow clock removed the wait

A model that tested recoveries found it. Three clocks were an hour behind for one command, and those members later approved seconds after the last transfer.

**Cause.** The vote log kept the time of the first `prepare` for good.

**Fix.** `prepare` renews the time in a channel that lacks the member's report. The wait also starts no earlier than the member's last block and the kept one, unless they are ahead of the clock.

**Rejected.** The (f + 1)-th highest time of the reports is wrong too if more than f clocks are.

**Cost.** Preparing again in a new channel restarts the six minutes.

**Test.** `prepare_restarts_the_wait_only_in_a_new_channel` in `crates/morrow/tests/node/generations/procedure.rs`.
