# Running readers never stopped at a generation whose offline change had replaced admins

A model that tested the operator's tools found it. After the procedure for lost keys, an observer went on serving a withdrawn receipt, and a gateway kept running without an answer.

**Cause.** A generation's own admins approve it. A reader wanted a quorum of the admins that it knew, and believed the nodes' reports only [while it knew none](reader-misses-generation-after-admin-change.md).

**Fix.** In both clients, the reports of more nodes than can be hostile, or of the only listed one, always suffice, unless a ready node has a new block of the reader's generation. Accepting the generation still needs the operator.
Letting the outgoing admin keys sign too would not do, because the procedure exists for lost keys.

My first version gave that stop the cause of an approved generation, with the unverified height. A model that read it objected that an application might reverse payments. It is now `GenerationReported`, or has no `kept_height` in Python.

**Cost.** While blocks stop, over a third of a short node list can stop a reader with an invented document, until its restart. They could already make it withhold blocks.

**Tests.** `follower_stops_at_a_generation_whose_admins_were_replaced_offline` and `test_client_stops_at_a_generation_whose_admins_were_replaced_offline`.
`reported_generation_needs_approvals_only_while_the_admins_are_known` required the fault, and became `generation_of_unknown_admins_ends_a_reader_only_once_it_is_reported`.
