# After an upgrade from 0.2.0, one validator is never safe to wipe

Found by a model that tested the fixes of recovery on real processes. **This bug is open.**
Validators had pruned under 0.2.0, each at another moment. After the upgrade, the one that had pruned least kept failing plain `/safez`, in both runs. `/safez?operation=restart` is not affected.

## Cause

Only that validator indexes its lowest heights. `choose_heights` fetches an index only from f + 1 holders, so no peer ever gets it, while `find_copy_shortage` requires copies.

## State

Nothing was tried yet. The gate could ignore heights that at most f validators index, because no listing of them can be confirmed.

## Test

None.
