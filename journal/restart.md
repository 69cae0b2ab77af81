# Restarting without voting twice

## Problem

A validator that forgets a vote can sign a conflicting one. A power cut is covered by syncing before sending.
A wiped disk or a restored backup is not, and the validator cannot see the difference from the inside.

## Wrong guesses

- *Wait for quorum - 1 answers after a lost disk.* At n = 4, one lagging peer and one hostile peer then hide
  the latest view. A lost validator needs a full quorum of others that have not lost state.
- *Take any valid share as proof of an earlier vote.* A quorum of shares determines every other share, so
  hostile peers could make every honest validator abstain after a power cut. Only the identity signature counts.
- *An empty log means a new validator.* A crash between creating the log and writing the floor would then
  erase the fact that state was lost. The log holds an explicit floor record, written by `init`; a log without
  one is lost, and "lost" is itself a record, so `--recover` survives a second crash.

## Details that mattered

- An answer names a certificate. Verifying 149 of them costs 149 pairings at every start. Instead the
  certificate takes the ordinary path, where identical copies share one check, and the answer counts once the
  validator's own view has passed it. A forged claim never counts.
- The block record is written after the durability certificate, not before the stored vote. The first plan
  synced it first, which puts a large write on the critical path. It is unnecessary: the header is a function
  of the batches, the proposals and the finalization, which are already synced. After a power cut the block is
  sequenced again and the same certificate forms again, byte for byte.
- Catch-up jumps to 32 blocks below the target, not to the target. A certificate for height h does not prove
  that one exists for h - 1: hostile validators can complete the first and withhold from the second. A validator
  that jumped over h - 1 would stop voting for it, and the others would wait for ever. No signer is more than 32
  blocks above its durable height, so everything below that line has a certificate.

## Proving a twin

A peer that sees two run ids of one validator alternate asks each process to sign that the other id is not its own, and relays the signature. Run ids are random, so this
proves to each process that another one had its key after it started.
