# A gateway that refused its server's user stayed ready

Found by a model that tested the fixes of the clients on real processes.
Only submissions check that user, so the gateway followed the log, answered payments with 504, and logged no cause.

[`bugs/local-user-takes-api-port.md`](local-user-takes-api-port.md) describes the mechanism and what was changed.

## Test

`listener_of_another_user_gets_no_transfer`.
