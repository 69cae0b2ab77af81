# Another local user can take the API port (open)

A model that read the documents found it in release 0.3.0. While a validator without TLS is stopped, any local user can listen on
its port and read what clients submit. Receipts cannot be forged.

## Cause

A plaintext client has nothing by which to recognize its validator.

## Fix and options

Not fixed, and nothing was built. A client could look up the listener's user, but validators run as a user that no node list
names, so a default would refuse the documented installation. A signed challenge could be relayed, and older validators would not
answer it. A Unix socket or mandatory TLS needs a change to every local client. `[api.tls]` prevents it today.

## Cost

None.

## Test

`known_issue_plaintext_client_submits_to_any_listener_on_the_port` is expected to fail.
