# A forgotten finalization halted a recovered network

Found by a model that tested consensus, recovery and catch-up, on release 0.3.0.

## How it showed

After a recovery from backups, one member ran for 3 s with its vote log from before the loss. No block became durable again.

## Cause

The recovery reused views. The old finalization was valid and higher, so every later proposal extended a block that nobody had.

## Fix

A recovery continues at least 2^30 views ahead, so old consensus certificates are obsolete. Old durability certificates name only a height and a digest, and could still stop
a validator or keep it catching up for ever. After a recovery they count only with a header of a later view, which the new message `DurableHeader` carries.
A handover at a height that the log already holds in an earlier epoch is ignored. A higher one ends a recovered epoch only if it links to the tip, or f + 1 members have left the epoch.
The first version lacked that rule, and a model that tested it halted a network with one honest member's old disk.

## Options

- A change of epoch right after the recovery also retires the views, but a hostile member can replay first.
- A new signing domain would break released verifiers.

## Cost

A validator that falls behind in a recovered epoch learns so from answers to its queries, and no longer from forwarded certificates.

Views alone failed after a further change or a second restore. See `bugs/repeated-change-stops-recovered-network.md` and `bugs/second-restore-stops-recovered-network.md`.

## Test

`replayed_certificates_of_an_abandoned_branch_change_nothing` and `handover_of_one_member_does_not_end_a_recovered_epoch` in `crates/morrow-core/tests/scripted/recovery.rs`.
