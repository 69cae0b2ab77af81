# One hostile member stopped every reader with an approved proposal that was replaced

A model that tested the operator's tools found it. The channel's owner made two proposals, showed the later one first, and completed its quorum in private. The members then approved and ran the earlier one. Whenever the hostile node served the later one, every reader stopped.

**Cause.** Readers order siblings by `min_timestamp_ms`, and a member did not remember what it had approved.

**Fix.** `recover approve` writes that time to the vote log before it signs. The member then refuses to approve or install a generation that resumes earlier. If it gets that genesis file in another way, it enters without a vote floor, so it can join a running generation, but cannot help to start one.
A quorum that starts a generation shares an honest member with the approvers of any sibling. That member has approved the sibling first, so the sibling is not later.

An approval that is over a minute ahead of the member's clock does not block the next one. It was made under a wrong clock, which counts toward f, and `repeated_propose_replaces_a_wrong_time` needs its correction.

| Option | Why not |
|---|---|
| One approval for each parent | It blocks every ordinary second proposal. |
| Readers stop only for a generation that has a block | One hostile member could not supply it, but readers would go on with withdrawn receipts while the new generation starts. |
| A file beside the keys | A start and the simulator would need a second copy of the rule. |

**Cost.** Once a member has approved a second proposal, it cannot go back to the first, and a third is needed. Approvals by release 0.5.0 are not recorded.

**Tests.** `member_neither_approves_nor_installs_a_generation_before_one_that_it_has_approved` on real processes, and `approval_of_a_later_sibling_voids_the_vote_log_for_the_earlier_one`.
