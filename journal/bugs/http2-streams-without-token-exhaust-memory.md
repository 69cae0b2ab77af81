# Streams without a token exhausted the gateway's memory

A model that tested the clients and connectors found it in release 0.3.0. Each connection that opened 16,000 streams and read no
response cost the gateway 39 MiB.

## Cause

The stream limit is announced before any token, and h2 creates every stream that it can read before a handler runs.

## Fix and options

Until a connection has presented a token, its transport passes one frame at a time and pauses at the 16th HEADERS frame. After 8
requests without a token it gets GOAWAY, so a frequent probe reconnects and does not hang. `/healthz` queues at most 256 jobs for
the state file. The gateway also limits resets and copies each URI, as validators do.

Closing at the limit would break a hub whose first flight has thousands of requests. hyper cannot raise the announced limit of an
open connection.

## Cost

A client without a token needs a new connection after 8 HTTP/2 requests. Memory for strangers still grows with their connections,
of which 16,384 are allowed.

## Test

`further_streams_are_read_only_after_authentication` and `connection_without_a_token_gets_few_streams`.
