# An open call held five times its charge

Found by a model that tested limits and access control, on 0.3.0.
16,000 calls with padded header frames took 2.1 GiB while 410 MiB were charged.

## Cause

The URI was a slice of the received frame, and kept all of it allocated.

## Fix

Validators, observers and the gateway copy the URI when a request arrives. It costs one small allocation a call.

## Tests

`copied_uri_releases_its_frame` in `morrow-service`.
