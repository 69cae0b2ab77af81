# A reload during an outage kept a withdrawn token

Found by a model that tested the clients and the gateway.
A gateway with one `--node` got SIGHUP while that validator restarted. The reload failed, so the withdrawn token still paid, and the new one got 401.

## Cause

A reload built its client as the start does, which requires an answer from some `--node`.

## Fix

A reload waits up to 1 s for each next answer, logs the failures, and keeps every node. The URLs cannot have changed since the start.

## Cost

A reload also applies a client certificate that the validator does not admit yet, as it does with `--nodes`.

## Test

`token_is_reloaded_while_the_only_node_is_down`.
