# Bulk tunnels used relays behind the same lossy path

A model that tested the core found it on ten real processes, three of them down. The path between two sites of three lost large packets, and one validator reached both. Six lanes had no receipt for 60 to 95 s, and again for 11 to 50 s after each try of the direct path.

## Cause

A handshake has only small packets. So four of five relays, and each new direct connection, passed it and failed 3 s after their first batch. Each direct try displaced the working tunnel, and all bad relays had their turns before the good one.

## Options

| Option | Verdict |
|---|---|
| Try the last good relay first | Not built. Each direct try would still stall the link, and a hostile relay could keep its turn. |
| A padded probe on the new link | Not built. The listener has replaced the tunnel by then. |
| A padded TLS `ClientHello` | Not built. It tests one direction. |
| Padding in every bulk handshake | Not built. It slows each start, and without a relay even small batches would have no link. |
| **Padding before the `Hello`, where a tunnel exists or is sought** | Chosen |

## Fix

The dialer sends 16 KiB, which the listener must return within 3 s or 16Δ beside a direct control connection, and otherwise within 1 s or 8Δ. A direct connection needs that to replace a tunnel, and so does a bulk tunnel beside a direct control connection. An ALPN entry tells whether the listener takes padding, so the peer protocol is unchanged. A listener returns at most four paddings a second to one member.
Validators with a relayed or closed bulk connection to either end are [no longer asked](safez-counts-relayed-bulk-link.md).

In two runs of the finder's script, each of the six lanes had one gap of 13 to 19 s at the start of the fault, and none in the remaining two minutes.

## What I got wrong

A model that tested the first form of this fix found three faults on real processes.

| Fault | Fix | Its script afterwards |
|---|---|---|
| At 90 ms one way, no tunnel opened in 60 s. The untested direct dial won after its wait of 2 s. | For 8 s after a second failure, a direct bulk connection needs padding even without a tunnel. | A tunnel after 12 and 16 s |
| A repaired path with a round trip of 600 ms never passed padding in 1 s, so `/safez` refused every stop. | The limit of 3 s for bulk paths. One with a round trip of over a quarter of that is not tested. | Direct after 6 s |
| Each new connection woke every search for a relay. 150 reconnects a second took 0.3 to 0.4 cores instead of 0.07. | A search waits 100 ms after each change. It has no test of its own. | 0.12 cores instead of 0.32 |

## Cost and limits

A repaired path that carries under about 16 KiB/s keeps a working control tunnel, and so can one whose round trip exceeds 330 ms while the tunnel's is within 2Δ. A bulk connection that has failed twice can stay closed for about 11 s if no relay works.
A lossy path with a round trip of over 750 ms still displaces its tunnel. By reading, so does one whose dial takes over 1.5 s for another reason, such as lost SYNs, because that time counts as two round trips. A peer of 0.5.0 neither sends nor returns padding.
The first gap remains, because a direct bulk connection must fail twice. It belongs to the [open issue](lossy-bulk-link-gets-no-relay.md) that nothing measures such a connection.

## Tests

`bulk_tunnels_stay_until_the_direct_paths_carry_large_packets`, `bulk_link_that_keeps_failing_gets_a_relay_with_slow_handshakes` and `repaired_long_path_replaces_its_bulk_tunnel` on real processes, and `listener_returns_padding_at_a_limited_rate`.
