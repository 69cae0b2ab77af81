# Another local user can take the API port

A model that read the documents found it in release 0.3.0. While a validator without TLS is stopped, any local user can listen on
its port and read what clients submit. Receipts cannot be forged.

## Cause

A plaintext client has nothing by which to recognize its validator.

## Fix and options

Before it submits without TLS, a client looks up the server's user in `/proc/net/tcp`. It accepts its own user, root, `morrow` and the ids in `MORROW_SERVER_USER_IDS`, so the documented
installation needs no change. The Rust client checks after it has connected, and also matches the accepted socket, because a listener can be closed. grpcio hides its connections, so the Python client checks before
its calls, every 20 ms, and refuses a port without a listener.

A signed challenge could be relayed, and older validators would not answer it. A Unix socket or mandatory TLS needs a change to every local client. Checking every call would also refuse `status` and
`follow`, which send nothing secret.

## Cost

Linux only. A validator or proxy under another user needs the variable. A raw channel is not covered.

## Test

`listener_of_another_user_gets_no_transfer`, in Rust and in Python. Both need root.

## Gaps in the first version

A model that tested the fix found three. The last two were found by reading.

| Fault | Fix | Test |
|---|---|---|
| A gateway that refused every server was ready, and logged nothing. | The client logs the refusal, and the gateway is not ready. | The Rust test above |
| The Python client kept a connection that another user had accepted before the validator started. | Whenever the listener changes, the accepted sockets are checked too. That user can still keep the port refused. | `test_connection_that_another_user_has_accepted_blocks_the_port` |
| The Python client refused a port that a NAT rule redirects. | A port without a listener is accepted if a connection succeeds. | `test_port_that_connects_without_a_listed_socket_gets_transfers` |
| Lookups and listings showed that user a sender and an id. | Both clients check the server for them too. | The Rust test above, and `test_listener_of_another_user_gets_no_lookup` |
| The Python client sent a transfer unchecked when it asked further validators to confirm an expiry. | Every call with a request passes the check. | The same code path as the lookup |
