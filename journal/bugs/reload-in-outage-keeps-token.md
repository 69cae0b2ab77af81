# A reload during an outage kept a withdrawn token

Found by a model that tested the clients and the gateway.
A gateway with one `--node` got SIGHUP while that validator restarted. The reload failed, so the withdrawn token still paid, and the new one got 401.

## Cause

A reload built its client as the start does, which requires an answer from some `--node`.

## Fix

If no `--node` answers, a reload applies the tokens and the server certificate, keeps the previous client, and sets `reload_failed`. The URLs cannot have changed since the start.
The first fix [also replaced the client](reload-adopts-rejected-certificate.md).

## Cost

A client certificate that is renewed during an outage needs another SIGHUP afterwards.

## Test

`token_is_reloaded_while_the_only_node_is_down`.
