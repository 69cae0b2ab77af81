# A burst of payments closed the hub's connection

A model that tested the clients and connectors found it in release 0.3.0. 6,000 requests, each with a separate final DATA frame,
got GOAWAY and no response.

## Cause

h2 charges up to 256 bytes for each small buffered DATA frame to half of the connection window. The default window covered far
fewer frames than the gateway allows streams.

## Fix and options

The window is 8 MiB, which covers one such frame on each of the 16,384 streams. Fewer streams would limit a hub's rate.

## Cost

A connection can buffer 8 MiB of bodies. A full burst whose bodies each come in several small frames can still exceed the budget.

## Test

`connection_window_allows_a_small_body_on_each_stream`.
