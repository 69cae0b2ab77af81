# Stalling relays held every permit for a tunnel

A model that reviewed the relays found it by reading. At the lowest limit on open files, 11 hostile peers could hold all 33 permits for 10 s at a time, so a broken link between honest validators got no relay.

**Fix.** If no permit is free, a link's oldest attempt waits for one. Its further attempts run one at a time without a permit, for 1 s or 8Δ each, on the descriptor that is reserved for the link's replacement.

**Options.** Taking a permit from the oldest holder still leaves a queue of up to 294 hostile attempts. Three permits for each link would raise the required limit on open files, which could stop an upgrade.

**Test.** `tunnel_opens_while_no_shared_permit_is_free`.
