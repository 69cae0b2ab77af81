# A path that loses some large packets keeps its direct bulk connection

**This is open.** A model that tested the core found it on four real processes, one of them down, with 10 KB/s in each lane. One path lost half of its packets over 900 bytes. Its two ends answered `busy` to 15 to 50% of their transfers, although a relay was free.

Two paths that throttled their large packets to 1 or 2 KB/s also stayed direct, and their batches were fetched from a third validator. Its `/safez` succeeded, and its stop ended the receipts of two lanes, in two of two runs.

**Cause.** Only control connections are probed, and any byte keeps a bulk connection alive. So a tunnel needs two silences of 3 s.

**Tried.** [Padding](bulk-tunnel-uses-lossy-relays.md) before a direct connection replaces a tunnel. In one run the first tunnel took 21 s, the direct path displaced it twice in 34 s, and 23 and 29% still failed.

**Option.** Compare each peer's acknowledgements of bulk probes with the median peer's. Those probes wait behind batches, so a busy lane must not look like a bad path.

**Test.** `known_issue_direct_bulk_link_that_only_trickles_is_delayed`.
