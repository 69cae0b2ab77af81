# An abandoned certificate can get enough witnesses

Found by a model that fixed recovery, by reading. **It is narrowed.**

## How it shows

The network reuses the views of an abandoned branch, as after a second restore of one backup. f hostile members replay that branch's certificates, and a validator that returns with that branch sends them too, before its header arrives.
The recipients then wait for finalized blocks that they must refuse. Blocks stall until the validators restart with `--discard-above-height`.

## Cause

After a recovery, a certificate counts once f + 1 validators have sent it. A peer on another branch is no witness, but only its header shows its branch.

## Fix

A witness counts only once it has shown a log that fits. Its earlier votes and certificates wait, and count from then on.

This had been rejected because no header of the new branch exists before its first block. But the header of the last kept block fits too. Until the own log lists a recovery, a peer's health answer is enough,
because any header would have preceded it.

Requiring 2f + 1 witnesses would let hostile members stall every view, because a certificate may have only f + 1 honest signers.

## What remains

A returning validator's log also fits if it has the abandoned certificates and none of their blocks, or if the new branch has no block yet. Its messages are then those of a current validator that is ahead in views,
whose certificates the others must accept. Only a branch id in each signed statement would separate the two. The votes that start a branch precede its id, so that needs a further agreement, and it was not built.

## Cost

After a start, a peer's certificate can wait for one more round trip. Certificates that the validator forms from votes never wait.

## Tests

`returning_validator_is_no_witness_before_its_header`, and the expected failure `known_issue_returning_validator_without_abandoned_blocks_is_no_witness`, in `crates/morrow-core/tests/scripted/recovery.rs`.
Both inject the messages; no run of real processes has shown the bug.

**Later.** [Generations](../generations.md) removed the cause, and replaced the tests named here.
