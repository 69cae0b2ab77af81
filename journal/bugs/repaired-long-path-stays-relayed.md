# A repaired long path stays relayed

A model that tested the relay fixes found it on real processes. With a round trip of 600 ms, the padding never arrived within its limit of 1 s, so the bulk link stayed relayed and `/safez` refused every stop. That was a regression of c9e32ba6, and 2056d444 fixes it.

[The entry of its family](bulk-tunnel-uses-lossy-relays.md) has the fix and its tests.
