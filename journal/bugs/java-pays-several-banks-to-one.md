# The Java example paid several banks to one address

A model that tested the clients found it. A message named two banks by their clearing ids, and the command one address. Both transactions were paid to it.

**Cause.** Every agent without a BIC became the empty string, so they counted as one bank.

**Fix.** An agent without a BIC is identified by all of its fields. Two spellings of one bank then count as two, and the message is refused.

**Test.** `test_agents_without_a_bic_are_several_banks`.
