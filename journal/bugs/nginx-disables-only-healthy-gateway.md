# One closed connection disabled nginx's only ready gateway

A model that tested the connectors found it. With the first gateway down, a reload of the second one's token closed a connection, and nginx answered 502 for 10 s.

**Cause.** In a group of two servers, nginx by default disables one for 10 s after one failure.

**Fix.** Both have `max_fails=0`.

**Cost.** While the first gateway is not ready and the second is unreachable, each request waits 2 s for that connection.

**Test.** `test_failed_connection_disables_no_gateway_behind_nginx`.
