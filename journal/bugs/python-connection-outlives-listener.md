# Python submitted over a connection that another user had accepted

Found by a model that tested the fixes of the clients on real processes.
Only listening sockets were checked, so a connection that a lookup had opened carried transfers to another local user.

[`bugs/local-user-takes-api-port.md`](local-user-takes-api-port.md) describes the mechanism and what was changed.

## Test

`test_connection_that_another_user_has_accepted_blocks_the_port`.
