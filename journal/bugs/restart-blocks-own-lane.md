# A restart blocked the validator's own lane

Found by a model that tested consensus, lanes and catch-up, on 0.3.0.
After a restart with over 4 MB unordered, peers admitted none of the validator's batches for 32 views.

## Cause

Each run started a new chain. Peers charged the whole abandoned chain to the lane's window as waste.

## Fix

The first batch of a run extends the latest stored batch that is available. Extending any stored batch was rejected, because one that peers refuse would hold up its descendants for a lease. A wiped validator has no stored batch, and still abandons its chain.

## Tests

`restarted_owner_extends_its_available_batches` in `morrow-core`.
