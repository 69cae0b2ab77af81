# An abandoned receipt replaced a listed payment

Found by a model that tested clients and connectors.

## How it showed

A recovery lost a key's payment, and the key then paid another. Later its state file was rebuilt. The first listed node was hostile, and put the abandoned receipt in place of the newer one in its `ListTransfers` page.
With that file, the lost payment was acknowledged and never paid, and the newer one was paid twice.

## Cause

The lister took a valid certificate as proof that the source had invented nothing, and members confirmed only the count. Certificates of abandoned blocks stay valid. Only followers surveyed the branch.
[Submissions and lookups](abandoned-receipt-acknowledges-repeat.md) had the same fault.

## Fix

One check, in `transport/receipt_branch.rs` and Python's `_receipt_branch.py`, now precedes every use of an online receipt. The client guide lists its rules. A page with an abandoned or unconfirmed block costs its source the turn.

The survey gives the log's recoveries, but a receipt holds only the digest of the lane indexes that name its branch. So after a recovery the client fetches the first chunk of that block from any node. One answer decides, because it is certified.
That block then serves as an anchor for later ones of its branch and epoch.

## Options

| Option | Why not |
|---|---|
| Members sign a digest of the listed receipts | Running validators of earlier releases do not, and it covers no submission or lookup. |
| f + 1 signed timestamps for each block | It calls every node for each block, and needs a ready quorum. |
| One fetched block for each receipt | A page has up to 32,768 receipts, and each request opens a connection. |
| The view alone | Branches reuse views in an epoch that both enter, and after a second restore. |
| The timestamp alone | A second restore can return to an older branch, whose abandoned sibling is then the later one. |
| Accept every height up to the lowest recovery without a request | The same restore abandons such heights too. The rule now applies only if no node has the block. |

## Cost

A receipt within 30Δ of the local clock costs nothing. Older ones share one survey for 30Δ, which by its schedule takes 0.1 s with 4 nodes, 0.6 s with 150, and 2 s if most are silent.
An old receipt is refused if at most f listed nodes answer and none of them is ready with a recent block, also on a network that never had a recovery. The error says to list that node alone.

## Remaining assumptions

- The limits of [the survey](follower-takes-abandoned-blocks.md#cost) apply. A list of one node is believed.
- A client whose clock shows the time of an abandoned block, to within 30Δ, takes that block for new.
- An anchor admits an abandoned block that has both views of the anchor's range and a later timestamp. That needs reused views, and also a block time that ran ahead or a third restore.
- After a second restore, an abandoned block below the lowest recorded recovery passes if every listed node has pruned that height.

## Test

`abandoned_receipt_replaces_no_listed_transfer`, `abandoned_receipt_is_refused_in_a_page_of_the_current_branch` and `listing_needs_no_request_per_receipt` in `crates/morrow-client/tests/client/branches.rs`.
`known_issue_only_listed_node_cannot_replay_an_abandoned_receipt` is expected to fail. It has no fix: such a node can give exactly the answers of an honest one in a network that halted before the recovery.
The other remaining cases have no test.

**Later.** [Generations](../generations.md) replaced these rules. The expected failure now passes, as `only_listed_node_cannot_replay_an_abandoned_receipt`.
