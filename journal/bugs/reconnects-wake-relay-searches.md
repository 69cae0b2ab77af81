# Each reconnect wakes every search for a relay

A model that tested the relay fixes found it on real processes. With 48 absent peers, a hostile member's reconnects took 0.32 cores, because each woke all searches. That was a regression of c9e32ba6. With 2056d444 they take 0.12. Only a script shows that; the project has no test.

[The entry of its family](bulk-tunnel-uses-lossy-relays.md) has the fix and its tests.
