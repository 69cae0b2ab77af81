# A relay connected two members to any address

A model that tested the peer links found it. One member published a private address, and stayed a neighbor through its own outbound links. A second requested a tunnel to it, and wrote its own bytes to a service behind the relay.

**Cause.** The relay dialed the address in the target's record, and never authenticated what answered.

**Fix.** Both hops of a tunnel dial only a socket address at which TLS has authenticated that member in the last 10 s. One task for each member does that on demand. It names the purpose of a tunnel, which release 0.5.0 closes without a warning.

**Options.** A handshake on the tunnel's own socket changes the peer protocol. Using only the addresses of outbound links would lose about half of the relays, because either end's dial can win. Refusing private ranges breaks networks that use them.

**Cost.** The first tunnel in 10 s takes two more round trips at each hop.

**Test.** `relay_confirms_no_tunnel_to_an_address_without_the_targets_key`.
