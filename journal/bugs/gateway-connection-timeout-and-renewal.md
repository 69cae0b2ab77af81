# The gateway kept strangers for 28 s, and reloaded an expired certificate

A model that tested the clients and connectors found it in release 0.3.0. A slow handshake stretched the 10 s without a token to
28 s. After SIGHUP with an expired certificate, no hub could connect.

## Cause

The handshake, the token and the drain each had 10 s. The reload did not read the validity period.

## Fix and options

The handshake and the token share one deadline, and a connection without a token drains for 2 s. A reload refuses a new
certificate outside its validity period. It accepts `CA:TRUE`, because hubs need not use rustls.

## Cost

A `/healthz` request that is open at the deadline has 2 s left.

## Test

`reload_refuses_an_expired_certificate_unless_it_is_already_in_use`. The deadline has no test of its own.
