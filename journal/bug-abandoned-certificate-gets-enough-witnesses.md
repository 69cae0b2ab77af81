# An abandoned certificate can get enough witnesses

Found by a model that fixed recovery, by reading. **This bug is open.**

## How it shows

The network reuses the views of an abandoned branch, as after a second restore of one backup. f hostile members replay that branch's certificates, and a validator that returns with that branch sends them too, before its header arrives.
The recipients then wait for finalized blocks that they must refuse. Blocks stall until the validators restart with `--discard-above-height`.

## Cause

After a recovery, a certificate counts once f + 1 validators have sent it. A peer on another branch is no witness, but only its header shows its branch.

## Options

None was built.

- Count a witness only after its header. A validator has no header of the new branch before that branch's first block, which itself needs certificates.
- Require 2f + 1 witnesses. A certificate may have only f + 1 honest signers, so hostile ones could stall every view.
- Sign the branch id in each vote. That removes the cause, but changes the signed statements.

## Test

`known_issue_abandoned_certificate_with_enough_witnesses_stalls_blocks` in `crates/morrow-core/tests/scripted/recovery.rs`. It injects the messages in that order; no run of real processes has shown it.
