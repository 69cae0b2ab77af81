# A gateway denied a paid reference just after the network shrank

## How it showed

A model that tested the clients and connectors found it. After ten members shrank to seven, a lookup got 404 for a payment in the last block before the handover.

## Cause

The bound on the height came from a quorum of the new epoch, and the receipt from one of the old. They shared only the two hostile members.

## Fix

The bound is at least the height of the verified handover, which follows every block of the earlier epochs.

## Cost

A lookup waits until the state file has read that handover.

## Test

`height_bound_is_not_below_the_verified_handover` in `morrow-client`.
