# The sink waited silently for 300 s on a hung primary

A model that tested the connectors found it. The primary hung with the sink's session open, and the replica was promoted. The sink wrote and logged nothing until `--timeout`, and only then began to count the outage.

**Fix.** A write of blocks may take 30 s, or as long as the outage has lasted, so the limit doubles for a database that is only slow. The outage counts from the start of the failed step. The first transaction of a connection keeps the long limit, because it can withdraw many rows.

**Test.** `test_hung_session_is_replaced_long_before_the_timeout`.
