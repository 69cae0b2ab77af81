# Validators never stayed connected over slow links

A model that tested the peer links found it, with a delay of 1,200 ms and a bound of 1,500 ms. Each end kept another of two simultaneous dials, and closed the one that its peer had kept.

**Cause.** The window in which the tie is broken was a fixed 1 s.

**Fix.** Between two direct connections or two tunnels, the window is at least 8Δ. The first attempt scaled it between a direct connection and a tunnel too. An existing test then failed, rightly: a tunnel could not replace a young direct link that was delayed.

**Test.** `window_of_a_simultaneous_dial_follows_the_delay_bound`.
