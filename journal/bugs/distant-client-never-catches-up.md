# A distant client never reached the end of the log

A model that tested the clients and connectors found it. Release 0.3.0 does not have it.

## How it showed

Over TLS with a round trip of 400 ms, `submit --timeout 30` neither paid nor exited in 80 s, and a gateway never became ready. The key had paid before.

## Cause

A page that arrives over 3 s after the previous commit needs a continuity check, which opens several connections in turn. After that check the page's header was no longer recent, so the follower fetched the latest height, which had moved on. That request caused the next gap, and its result expired during the next check. The cursor advanced, so nothing timed out.

## Fix

The follower judges a page when it arrives, and makes every request before the commit, so its own requests open no gap for the next page. A fetched height ages from the commit of the page that needed it, and is not fetched again while the cursor is below it.

A longer gap would only move the threshold. Leaving the follower's requests out of the gap would let a restore during one of them go unchecked. Neither was built.

## Cost

The first payment on such a link still waits for one continuity check, and the first head is as old as that check is long.

## Test

`gateway_with_slow_handshakes_reaches_the_end_of_the_log` in `crates/morrow/tests/node/gateway/readiness.rs`.
