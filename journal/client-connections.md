# What the gRPC libraries do not do by default

## The problem

Both clients were written from the libraries' examples. Reading tonic 0.14's source, and trying each credential mistake
against real validators, found these mismatches.

| Assumption | Reality | Fix |
|---|---|---|
| tonic's `connect_timeout` bounds a connection attempt | It covers TCP only, and the channel's worker keeps the socket after the call is dropped. A server that accepts and stays silent cost one descriptor at each reconnect, every 10 s. In the test the socket was still open after 40 s. | `ClientTlsConfig::timeout` |
| A dead connection is noticed | Neither library pings by default, and lookups reuse their connections | Pings every 15 s |
| An authority file without a certificate is an error | tonic builds an empty trust store and reports `UnknownIssuer`. grpcio falls back to its default authorities, and connected to a validator that one of those had signed. | Both refuse the file |
| A refused client certificate fails the handshake | In TLS 1.3 the client finishes first, and often sees only a broken pipe | The Rust message names the likely cause |
| `http` to a remote validator fails before anything is sent | HTTP/2 without TLS sends at once | `http` is for loopback only |
| An answer comes from the expected validator | Only the Rust submit stream checked. Lookups and Python believed `expired` from another network, for which it is true, and from two addresses of one validator | `GetStatus` on the same channel after the answer |

Python asks for the status as a second asynchronous call. A blocking call, made once per connection, would be shorter, but
would let one validator stall every pending transfer.

These held: the 2 MiB response limit, host name checks, IPv6 addresses, and grpcio's capped reconnect backoff.
