# A removed member that lost power during its erasure kept its share

Found by a model that tested release 0.5.0 on real processes.

## How it showed

The share stayed in `epochs/DIGEST.retired`, and each start printed the message of a complete erasure.

## Cause

The start failed for lack of a key before it called `finish_erasures`.

## Fix

That call comes first, and its failure is the error of such a start. The message also names a card that remains.

## Test

`start_without_any_key_finishes_an_interrupted_erasure` in `crates/morrow-node/src/keyring/tests.rs`.
