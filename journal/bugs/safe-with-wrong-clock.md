# `/safez` counted a peer with a wrong clock

**Found by** a model that tested the operator's procedures on release 0.3.0.

**Symptom.** One of four clocks was 60 s wrong. `/safez` succeeded everywhere, and the stop that it allowed halted the network.

**Cause.** A peer was in service if any consensus vote of it was recent. This one refused every proposal, but still sent finalize and nullify votes.

**Fix.** `TimelinessMonitor` compares each validator's votes with each certified proposal. A vote within the view timeout of the certificate adds one to a bounded score,
and a missing one subtracts one. Only a validator with a positive score is in service. The proposer's own vote does not count, because it accepts its own timestamp.
In a guarded view the endorsement counts, because the notarize vote there follows no check of the proposal.

| Option | Why not |
|---|---|
| Each validator reports its measured skew | It covers one cause of useless votes, and needs a second tolerance. |
| Require the vote to be in the certificate | A third of healthy validators miss every certificate. |
| Judge the last few views only | With short block intervals, one scheduling delay would clear the signal. The bound is 4 proposals or 4 s, whichever is more. |
| Fold the result into the claim `is_voting` | Under a broken link, one fault would look like several. |

A wrong guess: the first test stepped a running validator's clock forward, and the stop stayed safe. A validator ignores such a step, so the test now restarts it under the wrong clock.

**Cost.** After a start or a handover, `/safez` waits for a proposal of each of two validators and for a health query. A new fault shows after four proposals.
A peer that is late for under half of the proposals still counts, so blocks can slow down after a stop.

**Test.** Core `wrong_clock_of_a_needed_peer_forbids_a_stop`.
