# The Java example needed quadratic time for a message

Found by a model that tested the example with large messages. It took 69 s for 20,000 transactions and 288 s for 40,000 before its first request.

**Cause.** Each transaction searched its parent for `GrpHdr`, which visits every transaction.

**Fix.** The header is found once.

**Test.** `test_large_message_is_parsed_in_linear_time`.
