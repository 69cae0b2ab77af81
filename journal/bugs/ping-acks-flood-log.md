# One client filled the log with ping warnings

Found by a model that tested limits and access control, on 0.3.0.
Unrequested ping acknowledgements wrote 20 MiB of log a second.

## Cause

h2 warns about each one, and every library's warnings reached the log.

## Fix

That of [the TLS hello](unauthenticated-hello-floods-log.md). It covers observers, the gateway and refused clients.

## Tests

`libraries_log_only_for_debugging` in `morrow-service`.
