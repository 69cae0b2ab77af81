# Cancelled calls took memory without a limit

Found by a model that tested limits and access control, on 0.3.0.
A client with an exhausted connection window started and cancelled calls, and memory grew by 18 MiB a second.

## Cause

h2 0.4.21 keeps a reset stream while it is in a send queue, but no longer counts it as open. It has no setting for those, and no later release exists.

## Fix

Each connection counts the reset frames that it reads. After as many as it allows open calls, it asks the client to reconnect, and at three times that it closes. Validators, observers, refused connections and the gateway share the code.

Counting dropped response bodies would need no frame parser, but misses a stream that is reset after h2 has taken its whole response. Closing at once would end the block stream of an honest client that hedges its lookups.
The cost is one new connection for every 4,096 cancelled calls, or 100 on a small connection.

grpcio 1.86.1 can hang past its deadlines if that request arrives while it queues calls above the connection's limit. The fault is the client's: it also hung against grpcio's own server, in 2 of 2 runs.
With `grpc.enable_retries` set to 0, or without queued calls, it did not hang, in 2 runs each.

## Tests

`resets_are_counted_wherever_the_reads_end` and `many_resets_first_request_a_reconnection_and_then_end_the_connection` in `morrow-service`.
