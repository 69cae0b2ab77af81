# A hostile target delayed its requester's other tunnels

A model that tested the peer links found it by reading. A relay charges both directions of a tunnel to its requester, and tunnels took turns by reads of 32 KiB. Beside nine flooding targets at a busy relay, a vote waited 1.9 s.

**Fix.** Tunnels take turns by slices of about 1 KiB on the control channel. Charging the target instead would let a hostile requester use up an honest target's share.

**Test.** `flooding_targets_delay_another_tunnel_of_their_requester_by_under_a_delay_bound`.
