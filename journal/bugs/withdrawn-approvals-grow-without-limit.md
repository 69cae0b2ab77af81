# One member could store approvals without a limit

A model that played a hostile member found it. A joiner must be able to approve before a quorum has, so validators accept approvals from the next admin keys of any proposal. The member replaced its proposal again and again, with invented keys, and their approvals stayed.
Above 60,000, the real approvals fell out of each query, peers withheld every later document, and the member's own removal stalled.

The withdrawal of an unapproved change now deletes its approvals by keys that are not current, with their files. A query over the limit lists proposals, records and real approvals first. In an answer, all invented keys share one author's turn.

Refusing such approvals would make the summaries differ for good from those of peers with 0.5.0. The approvals of an approved change stay, because a ready member can publish it again.

Test: `withdrawn_proposal_leaves_only_the_approvals_of_current_keys`. The order of a query over the limit has no test.
