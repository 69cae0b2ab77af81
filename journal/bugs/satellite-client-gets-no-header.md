# A client with a round trip of 900 ms got no header

A model that tested the clients found it. Release 0.3.0 does not have it. Over TLS, `submit` failed with "no header within 5s" for a key that had paid before, and a gateway never became ready.

**Cause.** The latest header takes a status request and a block request. Each opens a connection, and both shared one timeout of 5 s. Payments have needed that header since they [check the log's continuity](distant-client-never-catches-up.md).

**Fix.** Each request has its own timeout, as in the Python client. No other use of that timeout covers two requests.

**Cost and limits.** A hostile node can hold this request for 10 s, while others are asked too. Such a link is still slow, because the check opens many connections in turn.
In one run on a loaded machine, `submit` exited after 51 s, and the gateway was ready after 79 s. Reusing connections would shorten that, and was not built.

**Test.** `latest_header_arrives_although_each_handshake_takes_half_a_timeout`.
