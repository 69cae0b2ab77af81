# A link that only trickled got no relay

A model that tested the peer links found it by reading. On real processes, with one of four validators down and one link throttled to 1,000 bytes a second, blocks stopped.

## Cause

Any byte ended the delay of a direct link, so one that was throttled far below its traffic kept its route.

## Options

| Option | Verdict |
|---|---|
| A timeout for periodic probes | It shows a paused or overloaded validator in the same way. An [earlier rule](../relays.md#what-i-got-wrong) that replaced such links raised the p99 from about 3 s to over 4 s. |
| The kernel's count of unacknowledged bytes | Not built. A proxy acknowledges them itself. |
| A send time in each write | Not built. It needs no further packet, but validators of 0.5.0 send none. |
| **Periodic probes, and a count of the checks at which other bytes have arrived instead of the echo** | Chosen. A peer reads before each write, so however slow it is, its first write after the probe has the echo. |

## Fix

A direct control link is probed every 2 s. It is delayed once four checks, 500 ms apart, have found new bytes, a drained socket and no echo. It stays so until a probe is answered sooner.
So a validator whose own link is full is nobody's neighbor, and causes no tunnels.

Blocks in 90 s behind a throttling proxy, in one run each:

| Bytes per second | Before | After | Longest gap after |
|---|---|---|---|
| 100 | 3 | 101 | 2.6 s |
| 1,000 | 1 | 95 | 3.1 s |
| 3,000 | 63 | 90 | Under 2 s |

## Cost and limits

Each link carries one more packet in each direction every 2 s. A path that passes handshakes is tried again at intervals of up to 64 s, and each try could stall that link for 3 s, until it [needed padding](bulk-tunnel-uses-lossy-relays.md).
A throttled bulk link beside a working control link keeps its route, because its probes would wait behind batches. Missing batches are then fetched from other holders.
A link of a few KB/s [mostly keeps its route](moderately-throttled-link-keeps-route.md).

## Tests

`direct_link_that_only_trickles_is_delayed` and `link_is_throttled_until_an_echo_is_prompt_and_not_by_a_pause_of_either_end` in `morrow-node`, and `throttled_link_is_relayed` on real processes.
