# One client locked out the others once 96 were listed

Found by a model that tested limits and access control, on 0.3.0.
With 150 listed clients, an idle client's calls all got `RESOURCE_EXHAUSTED` while another client used its own quota.

## Cause

A large connection reserves 8 MiB, more than the guaranteed 5.12 MiB. It counted against that guarantee first, so every call had to borrow.

## Fix

What a large connection needs beyond a small one now comes from the unguaranteed half. It comes from the guarantee only if 16 MiB or more of that remain. Refusing large connections to all clients of a long list would have limited each stream to 64 KiB a round trip.

## Tests

`shared_reservation_leaves_the_own_share_available` in `morrow-node`.
