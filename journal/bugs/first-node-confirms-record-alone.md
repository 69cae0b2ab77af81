# One hostile node could fake the success of `member publish`

A model that tested it with a lying proxy found it. The command believed the first node about its peers if that node claimed the publisher's id. `--node` gives no id to compare the claim with, so another bank's validator could discard a revocation and report a quorum.

Only a node that the node list gives the publisher's id now speaks for its peers. Every other node counts once.
An answer signed with the identity key would have kept a single `--node` working, but needs a new message with a nonce, and fails with validators of 0.5.0.

Cost: a bank that reaches only its own validator needs a node list with that one entry.

Test: `node_without_a_listed_id_confirms_a_record_only_for_itself`.
