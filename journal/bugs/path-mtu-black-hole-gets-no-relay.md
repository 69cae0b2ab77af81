# A link that lost only large packets got no relay

A model that tested the peer links found it. Votes and handshakes passed, so the control link stayed direct. The bulk link stalled at each batch, closed, and was dialed again before any tunnel. No transfer was ordered.

**Fix.** After the second loss of a direct bulk link in 120 s beside a working control link, the direct dial waits up to 2 s for a tunnel. A working bulk tunnel then has the same backoff as a control tunnel, at both ends.

**Cost.** The direct path is tried again at intervals that double up to 64 s, and each failed try stalled that link's batches for 3 s, until it [needed padding](bulk-tunnel-uses-lossy-relays.md). An end with release 0.5.0 dials at once, so both ends need the fix.

**Test.** `bulk_link_that_keeps_failing_beside_a_working_control_link_is_relayed`.
