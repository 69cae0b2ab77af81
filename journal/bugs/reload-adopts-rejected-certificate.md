# A reload adopted a client certificate that no node admits

Found by a model that tested the [fix for reloads during an outage](reload-in-outage-keeps-token.md), which caused it. No release had it.
A gateway with `--node` took an unusable certificate on SIGHUP. Payments then answered 504, and `reload_failed` stayed 0.

## Cause

That fix built a new client whether or not a node answered, and a refused handshake looked like an outage.

## Fix

If no node answers, the gateway keeps its previous client, applies the rest, and reports the failure.

## Test

`reload_keeps_the_client_certificate_if_no_node_admits_the_new_one`.
