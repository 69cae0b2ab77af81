# A link of a few KB/s keeps its direct route

**This is narrowed, and still open.** A model that tested the [relay for trickling links](trickling-link-gets-no-relay.md) found it on four real processes, one of them down, at 100 transfers a second.

| Bytes per second | p99, s | Samples with a tunnel, of 20 |
|---|---|---|
| 1,000 | 3.9 | 18 |
| 2,500 | 8.4 | 11 |
| 4,000 | 8.3, 8.8; 9.7 before that fix | 2, 2 |
| 6,000 | 4.6 | 6 |
| 10,000 | 1.5 | 0 |

**Cause, by reading.** Consensus slows down with the link, so an echo seldom takes the 2 s that mark it as throttled. Handshakes pass too, so a new direct link soon replaces a tunnel.

**Fixed part.** A direct path now needs [padding](bulk-tunnel-uses-lossy-relays.md) to replace a tunnel. In two runs at 4,000 bytes a second, the tunnel opened after about 7 and 23 s, and stayed. The p99 of single seconds was up to 7 s before it, and about 1 s with it.

**Option.** Count overtaken echoes across probes. It was not built, because a long path has overtaken echoes too. The link's least round trip would exclude that, but not a path that becomes long, which would then count as broken for `/safez`.

**Test.** `known_issue_direct_link_whose_echoes_are_all_overtaken_is_delayed`.
