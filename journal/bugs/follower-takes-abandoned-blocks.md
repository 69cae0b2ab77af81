# A block follower took abandoned blocks

Found by a model that fixed recovery, by reading.

## How it showed

After a recovery that abandoned blocks, a client followed the log from below the fork. Its first node still served the abandoned branch, so it yielded those blocks, and a ledger applied them.
No current block then linked, and the follower stopped.

## Cause

The Rust and Python followers took any certified block that links. Certificates of abandoned blocks stay valid.

## Fix

The observer's survey moved into the client as `BranchSurvey`, which every follower and the observer now use. Python has the same rules. Three holes in the observer's version were closed on the way.

- It counted every answer. But f hostile nodes and f that missed the recovery are a majority. Ready nodes now decide first, because an honest holder of abandoned blocks is never ready.
- Restored validators that have not resumed yet report the old branch, which let the holder's later blocks pass. Unready nodes now confirm only the heights that more than f of them have.
- A survey without a result let every block pass. The follower now waits.

A client whose certificate only its own validator admits can never get a majority. So one ready node with a block near the local clock also decides, once the others have had 2 s.

## Options

| Option | Why not |
|---|---|
| f + 1 equal headers for each block | It multiplies the calls of every follower by 50, and 2f nodes can hold an abandoned branch. |
| A full survey every 30Δ while behind, as the observer made | Up to 150 messages of 32 KiB every 3 s. One newer block of the known branch renews the result instead. |
| The branch in the status | Uncertified, so one source of a short list could stop an observer with an invented recovery. |
| A tolerance of 3 s for the single node's block | A small error of the local clock would stop a ledger that reaches one validator. |

## Cost

The first block waits for the survey, whose requests are hedged: by their schedule 0.1 s with 4 nodes and 0.6 s with 150, and 2 s if most nodes are silent. Live blocks need no call.
If the network is halted and at most f listed nodes answer, a follower fails instead of reading old blocks. The error says to list that node alone.

The survey believes a list of one node. It also believes a hostile node that is the only one to answer, if its abandoned block is within 30 s plus 30Δ of the local clock.

## Test

`crates/morrow-client/tests/client/branches.rs` and `python/tests/test_branches.py`. They replace an expected failure whose two blocks certified no recovery, which no recovery of this release produces.
`follower_takes_no_block_from_a_holder_of_the_abandoned_branch` in `crates/morrow/tests/node/payments/sources.rs` runs real processes.
