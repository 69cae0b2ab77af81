# After an upgrade from 0.2.0, one validator is never safe to wipe

Found by a model that tested the fixes of recovery on real processes.
Validators had pruned under 0.2.0, each at another moment. After the upgrade, the one that had pruned least kept failing plain `/safez`, in both runs. `/safez?operation=restart` is not affected.

## Cause

Only that validator indexes its lowest heights. `choose_heights` fetches an index only from f + 1 holders, so no peer ever gets it, while `find_copy_shortage` requires copies.

## Fix

The gate ignores the lowest heights that at most f members index, because no peer can fetch them and no listing of them can be confirmed. A peer that is out of service counts as a holder.

An index that starts at height 1 still counts in full, even if it is the only one. A client with `--trust-validator` can pay with a new key only through such an index, so its wipe is a real loss.

## Cost

After the wipe, a state file that trusts this validator, and has read exactly into those few heights, needs `reconcile`.

## Test

Core `wipe_ignores_the_start_of_an_incomplete_index_that_no_peer_can_fetch`.
