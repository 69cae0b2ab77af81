# A gateway dropped a `--node` that was down at its start

A model that tested payments and the gateway found it in release 0.3.0.

## How it showed

A gateway with two `--node` URLs started while the second was down. When the first stopped later, payments got 504 although the second had returned.

## Cause

The client needed an index for each URL, so it kept only those that reported one within a second.

## Fix

Claims are now [attributed by signature](claimed-index-false-expiry.md), so no index is needed and every URL is kept. The start still fails if no node answers in the right network.

## Cost

A first `--node` that hangs stays the preferred one, so the first transfer waits for the usual failover.

## Test

`node_that_is_down_at_the_start_is_kept` in `crates/morrow/tests/node/gateway/node_lists.rs`.
