# `/safez` permitted the stop of the only relay of bulk links

A model that tested the core found it on four real processes. Two paths of one validator lost large packets, so a fourth validator relayed only their bulk connections. Its `/safez` succeeded, and after its stop no lane had a receipt for 30 s.

**Cause.** The margin counts the links between neighbors, and a neighbor needed only a direct control connection. The [relay for bulk connections](path-mtu-black-hole-gets-no-relay.md) was added later.

**Fix.** A validator announces and counts only peers to which both connections are direct. Memory of recent failures was not needed, because [no untested direct path](bulk-tunnel-uses-lossy-relays.md) displaces a tunnel any more. The finder's script now sees a refusal.

**Cost.** A validator is not asked to relay for a peer to which its own bulk connection is relayed or closed. A validator of 0.5.0 still announces such a peer, but the other end does not.

**Still open.** A [throttled bulk connection that stays direct](lossy-bulk-link-gets-no-relay.md) counts too.

**Test.** `relay_of_only_bulk_links_is_not_safe_to_stop`.
