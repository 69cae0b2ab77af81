# The Java example paid a message with a wrong control sum

A model that tested the example found it. It paid a message whose `CtrlSum` differed from its transactions, and one whose `TtlIntrBkSttlmAmt` had another currency.

**Cause.** It compared only the count, and the number in `TtlIntrBkSttlmAmt`.

**Fix.** It refuses both before it pays anything. The test is `test_invalid_message_pays_none_of_its_transactions`.
