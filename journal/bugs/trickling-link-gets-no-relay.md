# A link that only trickles gets no relay

**This is open.** A model that tested the peer links found it by reading. Any byte ends the delay of a direct link, so one that is throttled far below its traffic keeps its route. With f validators down, two such links can stop blocks until the throttling ends.

**Option.** Periodic probes behind the data would show the delay. They show the queue of an overloaded validator in the same way, and a tunnel's handshake does not wait in that queue, so every relay would look faster.
An [earlier rule](../relays.md#what-i-got-wrong) that replaced such links raised the p99 from about 3 s to over 4 s. No fix was built.

**Test.** `known_issue_direct_link_that_only_trickles_is_delayed`.
