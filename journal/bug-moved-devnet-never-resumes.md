# A copied development network makes no blocks

Found by a model that tested the fixes of recovery on real processes. **This bug is open.**
On a copy of its directory, `devnet` never became ready and named no cause. A renamed directory works, and so did the copy in release 0.3.0.

## Cause

[A copied vote log counts as lost](bug-undeclared-restore-votes-twice.md), and all four were copies.

## State

Nothing was tried yet. Starting each validator separately with `--accept-lost-votes` resumed the network in one run.

## Test

None.
