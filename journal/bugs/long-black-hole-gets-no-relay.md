# A long path that loses large packets gets no tunnel

A model that tested the relay fixes found it on real processes. At 90 ms one way, no bulk tunnel opened in 60 s, and half of the transfers failed. An untested direct connection always replaced the tunnel before its handshakes had ended. 2056d444 fixes that.

[The entry of its family](bulk-tunnel-uses-lossy-relays.md) has the fix and its tests.
