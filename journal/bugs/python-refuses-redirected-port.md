# Python refused a redirected loopback port

Found by a model that tested the fixes of the clients on real processes.
A port that a NAT rule redirects has no listener of its own, which the check of the server's user took for a refusal.

[`bugs/local-user-takes-api-port.md`](local-user-takes-api-port.md) describes the mechanism and what was changed.

## Test

`test_port_that_connects_without_a_listed_socket_gets_transfers`.
