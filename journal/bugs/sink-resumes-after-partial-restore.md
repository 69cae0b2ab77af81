# The sink resumed on a database that lacked rows

A model that tested the public interfaces found it. `psql` restores a truncated dump without an error, and the dump has the cursor first. The sink went on after the gap, and the daily totals were wrong.

**Fix.** Each transaction compares the highest sequence with the cursor, and the sink stops if they differ.

**Options.** Moving the cursor back was rejected, because such a dump also lacks the indexes and `withdrawn_transfers`. Counting all rows would find a gap in the middle, which no truncation causes, but takes hours on a large table.

**Test.** `test_database_that_lacks_its_last_rows_is_refused`.
