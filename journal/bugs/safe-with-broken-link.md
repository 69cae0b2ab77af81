# `/safez` ignored a broken link between two peers

**Found by** a model that tested the operator's procedures on release 0.3.0.

**Symptom.** Validators 1 and 2 of four could not reach each other. `/safez` succeeded on validator 0, and its stop halted the network.

**Cause.** Each validator checked only its own links. Proposals and votes are not relayed, so both peers depended on validator 0.

**Fix.** A health claim lists the validators whose votes reach its sender [in time](safe-with-wrong-clock.md). Two validators are linked if each lists the other.
The count of validators in service is now the highest k for which some of them are each linked with k of that set, counting themselves. `/safez` needs more than a quorum,
so after any one stop each remaining member of the set still has a quorum. The metric, the status page and the check of a pending change use the same count.

| Option | Why not |
|---|---|
| A flag, "I have a spare peer" | The spare peer can itself be one that fails after the stop. It also gives no margin for the metric. |
| The largest fully linked set | It is expensive to find, and consensus does not need it. |

A sender also leaves out the peers that it can prove to be faulty. That closes a second gap: a validator that had lost its evidence in a wipe counted the offender again.
It now also [fetches the proofs](wipe-forgets-offender.md).

**Cost.** A claim grows by 28 bytes at 150 validators. A changed list is sent at most once per heartbeat period, so hostile peers can raise the rate of health queries fivefold.

**Tests.** Core `broken_link_between_needed_peers_forbids_a_stop`, `broken_link_costs_one_validator_of_the_margin` and `offender_does_not_count_at_a_validator_that_has_lost_its_evidence`.
