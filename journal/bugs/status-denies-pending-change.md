# `reconfigure status` denied a change that its only node had not received

A model that tested changes of members found it. A joiner's validator, or a wiped one, has no documents, and the command printed "No change is pending".

**Fix.** That answer needs a ready member, or a quorum of members, among the nodes that answer. Otherwise the command fails. Always requiring a quorum was rejected, because a bank may reach only its own validator.

A model that tested the fix found that a restarted member was ready up to 1.8 s before it had the documents, because it waited for a peer's idle summary. A validator now queries its peers as soon as it has any, and the command asks for readiness before it fetches documents. The tester's script then passed; `first_step_with_a_peer_sends_a_query_after_any_time_without_one` tests the rule, without sockets. Documents spread by gossip, so the answer can still be a moment old.

**Cost.** In a halted network, the command needs a quorum to say that nothing is pending.

**Test.** `validator_without_documents_does_not_deny_a_pending_change`.
