# A key that every installed copy of the sender index omits can pay twice (narrowed)

A model that read the journal of release 0.5.0 noted it. It needs a generation that [installs copies from at most f holders](generation-lacks-sender-index.md), all of them hostile, and a key whose state file lacks a payment of the pruned heights.

**Cause.** No block certifies the index, and nothing compared the copies with what honest members still had.

## Fix

- `recover export-index` first indexes the gaps from the member's archive, and verifies each block. So one honest member with an archive supplies a true copy, and every such member is a holder again.
- `recover approve` refuses the copies if their union hides a sender that the member's own index or archive has. Adding that member's copy resolves it.

My first version checked and exported only the longest part of an index. A model that attacked it paid twice after one lost file. Every part and every unindexed block now counts.

**Cost.** With `--sender-index`, `approve` reads the member's index, and both commands download every archived block that the index lacks.

**Test.** `member_with_an_index_or_an_archive_approves_no_copy_that_omits_a_sender`, on real processes, and `every_part_of_the_index_and_every_unindexed_block_refutes_a_false_copy`.

## What stays open, and why

Suppose that no honest member has the block of height h, or an index of it, and that one member offers a copy without the key K.

1. The holder is honest, and K never paid. The copy should be installed, or no idle or new key pays without an override.
2. The holder is hostile, and K paid at h.

The honest members' disks differ only in digests that nobody can open, because a header's root covers transfers in log order, and the transfers are gone. So they decide both cases alike. By default they refuse both, and each approver must name each digest to accept both.

| Option | Assessment |
|---|---|
| Mark the installed heights as unconfirmed, so that each payer must consent | That equals installing nothing, which is the default. |
| Certify a digest of the index in the blocks | **Left to try.** One holder would then suffice. It needs a canonical index, although validators now merge at different heights, and a new header, so peer protocol 7. It helps no log that is already pruned. |
| Members sign such digests as documents | It needs the canonical index too, and validators of 0.5.0 refuse a new topic. |

The expected failure `known_issue_imported_index_hides_no_sender_that_every_copy_omits` shows that case.
