# Another transfer with the same id erased a withdrawn transfer from the sink

A model that tested the connectors found it. [An earlier fix](sink-lists-restored-rows-as-withdrawn.md) caused it. A generation withdrew a payment of 1,000,000, and its sender ordered 1 to another bank under the same id. The first payment was then in no table of the sink or the example ledger, so nobody would reverse its postings.

**Cause.** Both took an equal sender and id for the same transfer. That holds only within one generation.

**Fix.** They also compare the receiver, the amount and the currency, and the sink the memo, which the example ledger does not store. A model that tested my first version found that it compared only the memo's body, so a payment to another customer account still erased the row. The sink now compares the envelope's columns too.

**Tests.** `test_row_that_is_in_the_log_again_is_not_listed_as_withdrawn` and `test_ledger_lists_a_withdrawn_entry_whose_id_another_transfer_has_taken`.
