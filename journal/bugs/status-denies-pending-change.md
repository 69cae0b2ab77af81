# `reconfigure status` denied a change that its only node had not received

A model that tested changes of members found it. A joiner's validator, or a wiped one, has no documents, and the command printed "No change is pending".

**Fix.** That answer needs a ready member, or a quorum of members, among the nodes that answer. Otherwise the command fails. Always requiring a quorum was rejected, because a bank may reach only its own validator.

**Cost.** In a halted network, the command needs a quorum to say that nothing is pending.

**Test.** `validator_without_documents_does_not_deny_a_pending_change`.
