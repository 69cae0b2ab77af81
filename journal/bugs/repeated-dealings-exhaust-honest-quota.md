# One dealer could use up an honest member's quota

A model that played a hostile member found it. A member reviewed every valid dealing, with one message in each step. A cheater published a new dealing after each review, until the honest member had 512 documents. That member could then publish nothing, the ceremony never completed, and `status` blamed the victim.

A member now reviews one dealing of each dealer. It reviews another only if it is in the decided transcript, in one that a quorum has approved, or in the only proposal of a round that the member has reached. Cheaters are logged at once, and no longer only after success.

Reviewing whatever any proposal names was rejected: a hostile coordinator can sign a new proposal for each dealing, which restores the attack.

Cost: a round whose coordinator equivocates over an equivocating dealer can fail, and the next one follows.

Test: `repeated_dealings_and_proposals_cause_a_bounded_number_of_reviews`.
