# SETTINGS frames stalled the gateway

A model that tested the clients and connectors found it in release 0.3.0. Ten connections without a token delayed a payment to
16.9 s.

## Cause

h2 visits all streams for each SETTINGS frame that changes the window, within one poll.

## Fix and options

Gateways, validators and observers fail the read that exceeds 100 SETTINGS frames in a second, before h2 sees it. A total for the
connection would eventually close a gRPC client that tunes its window.

## Cost

None for a client below that rate.

## Test

`settings_flood_fails_the_read_that_contains_it`.
