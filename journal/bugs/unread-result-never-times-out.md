# A call whose result was not read never ended

A model that tested the limits found it. A client answered pings but opened no window, and kept all of its calls for ever.

**Cause.** A unary response had no timer. A stream's final status waited behind its unread frames.

**Fix.** The validator now uses the gateway's timed body, and closes a connection whose result has waited for twice `client_timeout_seconds`. Block streams are exempt, because a ledger may stop reading.

**Test.** `calls_whose_results_are_not_read_end`.
