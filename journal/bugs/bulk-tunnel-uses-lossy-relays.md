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

The dialer sends 16 KiB, which the listener must return within 1 s or 8Δ. A direct connection needs that to replace a tunnel, and so does a bulk tunnel beside a direct control connection. An ALPN entry tells whether the listener takes padding, so the peer protocol is unchanged. A listener returns at most four paddings a second to one member.
Validators with a relayed or closed bulk connection to either end are [no longer asked](safez-counts-relayed-bulk-link.md).

In one run of the finder's script, each of the six lanes had one gap of 13 to 19 s at the start of the fault, and none in the remaining two minutes.

## Cost and limits

A repaired path that carries under about 16 KiB/s, or 32 KiB/s if both directions are slow, keeps its tunnel. A peer of 0.5.0 neither sends nor returns padding.
The first gap remains, because a direct bulk connection must fail twice. It belongs to the [open issue](lossy-bulk-link-gets-no-relay.md) that nothing measures such a connection.

## Tests

`bulk_tunnels_stay_until_the_direct_paths_carry_large_packets` on real processes, and `listener_returns_padding_at_a_limited_rate`.
