# A key that every installed copy of the sender index omits can pay twice (open)

A model that read the journal of release 0.5.0 noted it. It needs a generation that [installs copies from at most f holders](generation-lacks-sender-index.md), all of them hostile, and a key whose state file lacks a payment of the pruned heights.

**Cause.** No block certifies the index. A copy without a sender is as valid as the copy of a log in which that sender never paid, and the blocks that differ are gone.

**No fix without a new protocol.** These were reasoned, and none was built:

| Option | Why not |
|---|---|
| Approvers compare the copies with their own blocks and indexes | A copy is used only at the heights that they lack, and a liar is truthful at the others. |
| Mark the installed heights as unconfirmed, so that a payer must consent | That equals installing nothing, which is the default. Each approver already has to name every digest. |
| Certify a digest of the index in the blocks | One holder would then suffice. It changes the header, and helps no log that is already pruned. |

It is now a stated assumption of such a generation.

**Test.** The expected failure `known_issue_imported_index_hides_no_sender_that_every_copy_omits`.
