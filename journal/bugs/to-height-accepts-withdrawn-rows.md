# `--to-height` succeeded on withdrawn blocks

A model that followed up leads found it. With the old genesis file, the example ledger exited with 0 for a height that it had applied and a generation had withdrawn. The sink did the same.

**Cause.** Only the read of a block checked the generation, and neither read one.

**Fix.** Both now ask the nodes, with `Client.check_generation` and `Follower::confirm_generation`.

**Cost.** Such a run needs the nodes, and waits for them as for a block.

**Tests.** `test_ledger_reverses_withdrawn_entries_only_after_the_acceptance` and `test_generation_stops_the_sink_and_withdraws_rows_once_it_is_accepted`.
