# Names without an answer blocked all relays

A model that tested the peer links found it. Two members published names that got no answer, and requested tunnels to each other. Their lookups filled the 512 threads of the blocking pool, and honest tunnels waited behind them.

**Cause.** A timeout freed the tunnel's slot, but cannot cancel `getaddrinfo`.

**Fix.** A request for a tunnel [starts no lookup of its own](relay-reaches-private-service.md). Each name has at most one lookup for direct dials and one for tunnels, each on its own thread.

**Test.** `tunnel_needs_no_name_lookup`.
