# The check of an address evicted a tunnel

A model that tested the relays noted it by reading, and a test confirmed it.

**Cause.** A validator authenticates a peer's address with a request for a tunnel that names no target. A full relay made room before it read the request, so each such check could close a live tunnel. So could a request for an unreachable target.

**Fix.** The relay reads the request as a part of the handshake, and checks its target, before it reserves a slot.

**Test.** `full_relay_evicts_a_tunnel_only_for_a_valid_request`.
