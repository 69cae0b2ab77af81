# A long client timeout reset every connection

Found by a model that tested limits and access control, on 0.3.0.
With `client_timeout_seconds` above 12.4 days, the validator was ready but served no client.

## Cause

Linux refuses a `TCP_USER_TIMEOUT` above 2^31 - 1 ms, and that error counted as a failed handshake.

## Fix

The socket option is limited to that maximum, about 25 days. A user who sets a year means no timeout, so refusing the value would help nobody.

## Tests

`write_timeout_of_a_year_is_accepted` in `morrow-service`.
