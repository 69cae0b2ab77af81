# A state file skipped heights that the network had used again

## How it showed

A model that tested the operator's tools found it. All validators were restored from backups. One copy of a state file then paid at a reused height,
and another, which had read the lost blocks, paid the reference again.

## Cause

Nothing tied the cursor to the blocks that it had passed.

## Fix

The file now records the height of the block whose timestamp it keeps. At a start, after a failure and after a pause, the follower fetches that header
before it advances. Each latest header and each archived one is compared too: block time increases with the height, so a lower block with a later time
also proves the loss. The file is then refused for good, because it may also report lost payments.

Once the reused height is pruned, every retained header is consistent with both histories. The sender index is not: it keeps the height of each sender's last
pruned transfer. So the file also records the height of the key's last transfer, and f + 1 members must have a transfer there and none from there to the cursor.
A signed count of zero at that height proves the loss. A refusal of the later range proves nothing, so an archive or `--skip-pruned` can lift it.

Another copy may have paid at exactly the height of the lost transfer. Each block certifies the earlier recoveries, so the file notes its branch, and a later recovery below that height is refused too.
That test alone would stop every key that had read a lost block, and would miss a recovery under an earlier release or from empty data directories. After those, a payment
at exactly that height went unnoticed. No client can close that alone: both logs leave the same index and no header of the height. So validators now keep the timestamp of each pruned block,
and sign it on request. If f + 1 members name another timestamp for the transfer's block, the file is refused.
A converted file lacks that timestamp, and members can lack it too. The timestamp of the cursor's block is then compared instead, unless a certified recovery explains a mismatch.
A mismatch proves a loss, but not that of the transfer, so an archive or `--skip-pruned` can lift this refusal.

Release 0.3.0 kept a timestamp without its height. The conversion assumes that it is the last block's, which is wrong only if that release stopped after a page without a header.
`--skip-pruned` can therefore lift that mismatch too.

## Options

Refusing whenever the header is pruned would stop every idle key. Reading the log again from height 1 would find the new payment, but keep the lost
ones as paid.

For the equal heights, a fingerprint in each tombstone fails because the block is gone when the tombstone is made. Certified headers would need no signatures, but take 8 GB a year.
A certified list of outages is bounded, and misses a short one. Index files already hold the timestamps, so they are copied when such a file is deleted.

The timestamps are not transferred to a wiped validator, and release 0.3.0 kept none. If fewer than f + 1 members have one, the sender index decides as before.
[Wipes](#after-wipes) were fixed later. Two other fixes were considered at first:

| Option | Verdict |
|---|---|
| Refuse whenever the timestamps are missing | Every key that was idle for a retention period before an upgrade or a rolling wipe would need `--skip-pruned`. That flag is the user's word, so routine use would also hide real losses. |
| Transfer `timestamps.bin` to wiped validators | Its entries have no certificate, so each range needs f + 1 equal copies of up to 315 MB a year, from peers with different gaps. That is a new peer protocol, and it cannot help with blocks that 0.3.0 has pruned. |

## Cost

Two more header requests for each command, and one request to each node if the cursor is pruned. Each validator keeps 10 bytes for each block, which is 315 MB a year. After such a recovery, the file must be rebuilt with `--adopt-state`. A converted file that stays idle beyond the
retention period needs `--skip-pruned` once if the sender index does not reach back to its last payment.

## Test

`state_file_that_has_read_lost_blocks_is_refused`. It fails against the binary of release 0.3.0.
`lost_blocks_are_noticed_after_their_heights_are_pruned` and `file_of_format_4_is_compared_with_its_last_block_until_the_user_skips_it` cover the other cases.
`undeclared_loss_is_noticed_despite_a_pruned_payment_at_the_same_height` edits the state file to make the two heights equal.
`undeclared_loss_is_noticed_without_the_timestamp_of_the_last_transfer` runs it for a file that is like a converted one.
`undeclared_loss_is_noticed_after_validators_are_wiped`, which was then an expected failure, first wipes three of four validators in turn.

## With generations

A generation declares what it withdraws, so the timestamps and their three tests were deleted. They cost each validator 315 MB a year, and failed after wipes.
An undeclared rollback is still noticed through the sender index (`undeclared_loss_is_noticed_after_its_height_is_pruned`), except at equal heights.
Since the timestamps did catch that, their deletion was a regression.

### Equal heights again

| Rule | Result |
|---|---|
| A sender summary never confirms a transfer whose block is pruned | Tried, and it fails twice. The lost payment is still acknowledged, because an unconfirmed file reports its recorded payments. And the idle key of `lost_blocks_are_noticed_after_their_heights_are_pruned` pays nothing new. |
| Link the file's last header to the first retained one | Not built. The hash chain between them is pruned, and their heights and timestamps are in order in both logs. |
| The file is refused if f + 1 members sign another timestamp for the block of its last transfer | Chosen. |

The lost log and the idle key get the same answers, so no rule in the client alone separates them. `timestamps.bin` and `is_timestamp_only` are therefore back, in the formats of 0.4.0 and at 315 MB a year.
They need no branches, and no change to the sender index. A command with a pruned cursor makes one more request to each node.
Release 0.4.0 also compared the timestamps of pruned imports and of a converted file's cursor. Those comparisons were restored later, for the [imports](pruned-import-rollback-unnoticed.md) and the [cursor](converted-file-with-explicit-id-is-refused.md).

`undeclared_loss_is_noticed_despite_a_pruned_payment_at_the_same_height` tests the rule.

### After wipes

Wiped validators fetched the sender index but no timestamps, so after n - f wipes the index decided alone again.

| Option | Verdict |
|---|---|
| A timestamp in each sender summary | Not built. A summary names only a key's last pruned transfer, so a later payment by another copy would hide the lost block again, and the file would still acknowledge its payment. |
| Fetch every timestamp before the summaries | Chosen. Each needs f + 1 equal answers, so peers may have different gaps. No stored format changes. |

I had rejected this as too large. By calculation, a year of one-second blocks is 7,700 pages, and the summaries of 10 million senders are 9,800.
`undeclared_loss_is_noticed_after_validators_are_wiped` wipes three of four validators in turn.
