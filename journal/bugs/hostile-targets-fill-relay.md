# Tunnels to hostile members filled a relay

A model that tested the peer links found it. Hostile members used their own part of a relay, and refused direct links, so that honest validators spent the rest on tunnels to them. A broken honest link then got none.

**Cause.** The f + 1 parts left one part for all honest requesters together, and nothing evicted a tunnel.

**Fix.** A full relay closes the newest tunnel of the requester with most tunnels, if that has at least two more than the new requester.

**Options.** Charging the target too was rejected, because hostile requesters could then use up an honest target's part. A relay cannot tell which of a requester's targets are honest. So a requester with a single relay can still spend its own part on hostile targets; with many relays, the parts add up.

**Test.** `full_relay_evicts_tunnels_until_a_requester_has_an_equal_part`.
