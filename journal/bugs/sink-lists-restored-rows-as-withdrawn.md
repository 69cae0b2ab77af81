# A payment stayed listed as withdrawn after it was in the log again

A model that tested the connectors found it. A second generation kept a block that the first had withdrawn. The sink and the example ledger applied it, and still listed it among the entries that senders may pay again.

**Cause.** Nothing removed a withdrawn row.

**Fix.** The transaction that applies a transfer deletes the withdrawn row with its sender, id and [contents](reused-id-erases-withdrawn-transfer.md). That also covers a retry that the new generation orders.

**Cost.** After a generation, one more statement in each transaction of the sink. Tables from 0.5.0 lack the index on `withdrawn_transfers (id)`, so it scans that table. Rows that 0.5.0 has left stay.

**Tests.** `test_row_that_is_in_the_log_again_is_not_listed_as_withdrawn`. `test_ledger_reverses_withdrawn_entries_only_after_the_acceptance` had expected the wrong list.
