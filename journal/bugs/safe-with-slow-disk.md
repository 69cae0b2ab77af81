# `/safez` counted a peer whose votes were all too late

**Found by** a model that tested the operator's procedures on release 0.3.0.

**Symptom.** One of four validators took 2.2 s for each sync, below the 5 s of a stall. `/safez` succeeded, and the stop of another validator halted the network.

**Cause.** The signal accepted a vote of any view that had arrived in the last 5 s, while a view times out after 3Δ.

**Fix.** A vote counts only within the view timeout of its certificate. [The wrong clock](safe-with-wrong-clock.md) has the mechanism and its cost.
A lower limit on the sync time would have missed slow links and slow processors, which have the same effect. The deadline includes the observer's own backoff,
so that a busy machine does not blame its peers.

**Test.** Core `slow_disk_of_a_needed_peer_forbids_a_stop`, with syncs of 0.7 s.
