# A resumed `keygen` ignored its later `--cutover`

Found by a model that tested the fix for an interrupted `keygen` on real processes.

## How it showed

`keygen` was killed after it had written the new key, and the cutover passed. The rerun with a cutover one hour ahead kept the old one, so the new key and a standby with the old key file both paid.

## Cause

The resumption compared only the predecessors, and ignored every other flag.

## Fix

Each predecessor that does not name the successor yet gets the cutover of the rerun, and the new key file is rewritten. That key has paid nothing so far. A rerun with another kind of key is refused.

## Test

`rotation_that_is_killed_is_finished_by_the_same_command` in `crates/morrow/tests/node/payments/key_replacement.rs`.
