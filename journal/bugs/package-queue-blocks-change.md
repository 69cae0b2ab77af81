# One client's invalid packages delayed every other client's change

Found by a model that tested the core and the validator's API.
With 12,000 open `SubmitPackage` calls of another client, `reconfigure submit` got no response within 10 s.

## Cause

Packages are verified one at a time, and all calls waited in one first-in first-out queue.

## Fix

Each client has at most one call in that queue, so clients take turns. A package waits for the running verification and for at most one more of each other client.
A limit on each client's waiting calls would bound the delay as well, but would add an error that callers must handle. The cost is one mutex for each client.

## Test

`package_waits_for_one_queued_package_of_another_client` in `morrow-node`.
