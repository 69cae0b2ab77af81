# Journal

Each file records one design decision: the problem, the options with their numbers, and what failed. An entry describes the code at the time
of writing, and a later one may replace it. The [manual](../docs/internals/architecture.md) describes the current design.

[`bugs/`](bugs/) has one file for each bug, with its cause, its fix and its test.

## Consensus and leaders

- [One agreed skip list](agreed-skip-list.md)
- [A backoff that hostile validators cannot steer](backoff.md)
- [A confirm round in guarded views](confirm-round.md)
- [Attacking the consensus rules](consensus-review.md)
- [The first minute of an attack](first-minute.md)
- [Five views](five-views.md)
- [What a run of hostile leaders costs](hostile-runs.md)
- [Making hostile leaders cheap](leader-rules.md)
- [Why the p99.9 misses its target](leader-run-tail.md)
- [Timeouts from measured round trips](measured-timeouts.md)
- [The pace, and when timeouts start](pace.md)
- [Lost votes](packet-loss.md)
- [Proposing before the seed picks the leader](proposals-before-election.md)
- [The quorum size](quorum.md)
- [What a stall may cost clients](stall-cost.md)
- [Review of the confirm round, the measured timeouts and the relays](timeout-and-relay-review.md)

## Lanes and flow control

- [Moving the data](lanes.md)
- [Statements without digests](compact-statements.md)
- [Congestion collapse on a saturated link](congestion.md)
- [Erasure decoding](erasure-decoding.md)
- [Review of the flow control](flow-control-review.md)
- [What 150 machines showed about the budgets](flow-control-runs.md)
- [One flow controller, with credit](flow-credit.md)
- [Leads about flow control, and tests that had been eased](leads-of-flow-control.md)
- [When a lane flushes, and when the leader cuts](flush-timing.md)
- [Budgets instead of feedback](lane-budgets.md)
- [Lanes that hostile owners cannot halt](lane-leases.md)
- [Review of the lanes and the leader rules](lane-review.md)
- [A slow validator that every quorum needs](needed-validator.md)
- [Overload and client limits](overload.md)
- [Slow start between blocks](slow-start.md)
- [Floods, sudden load and slow validators](slow-validators.md)
- [Fewer packets on the way to a proposal](statement-slots.md)

## Block time and ordering

- [Block time under wrong clocks](block-time.md)
- [Ordering each transfer once](exactly-once.md)
- [Block time after an outage](outage-time.md)
- [Operators confirm large jumps of block time](time-confirmation.md)

## Cryptography

- [The Ed25519 back end](ed25519-back-end.md)
- [Checking votes that no certificate needed](late-votes.md)
- [Share arithmetic: tables, complete formulas and AVX-512 IFMA](share-arithmetic.md)
- [Share verification: one batch, then proofs](share-verification.md)

## Keys, members and upgrades

- [A review of the fixes to member changes](change-review.md)
- [What a handover waits for, and who may read](epoch-activation.md)
- [The epoch boundary](epoch-boundary.md)
- [Review of resharing and the epoch boundary](epoch-review.md)
- [A fresh group key at each change of members](fresh-group-keys.md)
- [The key ceremony](key-ceremony.md)
- [When a member signs a transcript, deals its share and uses a card](key-custody.md)
- [Erasing every retired secret](key-erasure.md)
- [Protocol upgrades without a joint stop](protocol-upgrades.md)
- [Member records, and changes that validators carry out](replicated-documents.md)
- [Resharing over files](resharing.md)

## Restarts and recovery

- [Catch-up among silent and hostile peers](catch-up.md)
- [The key directory records the data directory's id](directory-id.md)
- [Knowing that a validator is caught up and whole](fresh-height.md)
- [Generations instead of branches](generations.md)
- [Restarting without voting twice](restart.md)
- [Dropping block requests that have waited too long](stale-block-requests.md)
- [A start retries its dependencies](start-retries.md)

## Storage and history

- [History in an object store](archive-store.md)
- [Files outside the data directory](file-durability.md)
- [The observer and indexed archives](observer.md)
- [One sync before a vote leaves](one-sync-per-vote.md)
- [A vote leaves only after its serial is recorded elsewhere](vote-serial.md)
- [Listing one sender's transfers](sender-index.md)
- [Block layout, lookups and retention](storage-block-layout.md)
- [Flat memory and descriptors over a long run](storage-steady-state.md)
- [Whether the storage tests can fail](storage-testing.md)
- [Telling a torn tail from damage, and the cost of a vote's sync](storage-vote-log.md)

## Peers and the node

- [Keeping the log from other local users](local-access.md)
- [Threads, priorities and memory in the node](node-threads.md)
- [Finding and replacing dead peer connections](peer-liveness.md)
- [The peer transport](peer-transport.md)
- [Routing around broken links](relays.md)
- [One service layer, and the gateway's limits](service-layer.md)

## Clients

- [What the gRPC libraries do not do by default](client-connections.md)
- [Credit for clients, and batches](client-credit.md)
- [When a client resends, and to whom](client-failover.md)
- [One overload rule for clients](client-overload.md)
- [Moving and verifying receipts](client-receipts.md)
- [The clients' exact rules](client-rules.md)
- [Spreading a bank's load, and not amplifying a stall](client-spreading.md)
- [Node lists that follow the member records](node-discovery.md)
- [The Python client](python-client.md)
- [What a reader trusts](reader-trust.md)

## Payments and ledgers

- [Replacing an account's key](account-key-rotation.md)
- [Rerunning a file of transfers](client-transfer-files.md)
- [One exact rule for payment files](file-creation-time.md)
- [A state file from before its first use](first-use.md)
- [A ledger feed, and incoming payments](ledger-feed.md)
- [Deadlines and end-to-end ids](memo-envelope.md)
- [Overrides that work once](one-time-overrides.md)
- [A conflict says whether the reference is paid](payment-conflicts.md)
- [Deriving the payment state from the log](payment-engine.md)
- [A gateway's attempt log](attempt-log.md)
- [The payment gateway](payment-gateway.md)
- [Derived accounts and keys in a token](payment-keys.md)
- [Paying a reference once](payment-references.md)
- [Review of payments, block time and stored blocks](payment-review.md)
- [A state file that cannot make a wrong answer](payment-state-file.md)
- [A reference travels only in a request's body](reference-in-body.md)
- [Processes that share a state file](shared-state-file.md)
- [Addresses, currencies and decimal amounts](typing-errors.md)

## Monitoring and the manual

- [Generated references](generated-references.md)
- [Health signals](health-signals.md)
- [Details that the operator's manual omits](manual-details.md)
- [The status page and the simulation report](pages.md)
- [Explaining a slow receipt](timeline.md)

## The simulator and attackers

- [The simulator's event loop and checkers](simulator.md)
- [Attackers](attackers.md)
- [Attacks on the lanes' capacity and the leaders' deadlines](lane-and-leader-attacks.md)
- [Making the simulator predict the machines](machine-model.md)
- [Floods in the simulator: which failures were the validator's](simulated-floods.md)
- [Simulating the machine that ships, with checks that can fail](simulated-machine.md)
- [What the simulator found](simulator-findings.md)
- [Simulating 150 validators at 20,000 transfers a second](simulator-sharing.md)
- [The speed of the simulator](simulator-speed.md)
- [Searching for the worst attack](strategy-search.md)
- [Simulated machines as uneven as real ones](uneven-machines.md)

## Tests

- [The fault harness](fault-harness.md)
- [A run with power cuts, a replaced member and a wipe](fault-run.md)
- [Every attack on 150 machines, at commit 1157afc](attack-matrix.md)
- [Clock, connection, sync and rolling-wipe faults in the harness](harness-environment-faults.md)
- [Tests for the faults that have broken BFT systems](known-faults.md)
- [Checks of earlier releases](release-checks.md)
- [Checks of release 0.5.1](checks-of-0-5-1.md)
- [The second independent check](second-independent-check.md)
- [Three test profiles](test-profiles.md)
- [Leads from the fixes of 0.4.0](untested-leads.md)
- [Leads about the clients](leads-of-clients.md)
- [Leads about consensus](leads-of-consensus.md)
- [Leads about payments](leads-of-payments.md)
- [Contradictions in the documents about payments](contradictions-of-payments.md)
- [Leads about recoveries](leads-of-recoveries.md)
- [Leads about archives and keys](leads-of-stores.md)
- [Contradictions about the core and operations](contradictions-of-operations.md)
- [Contradictions about the clients](contradictions-of-clients.md)
- [Every attack on 49 processes](attacks-on-49-processes.md)
- [Process tests that had been eased](eased-process-tests.md)

## Measurements

- [Baselines](baseline.md)
- [The benchmark runner](benchmark-runner.md)
- [Networks of 300 and 600 validators](large-networks.md)
- [The load generator](load-generator.md)
- [Measured timeouts, credit and compact statements on separate machines](machine-runs.md)
- [Comparing releases on one machine](one-machine.md)
- [Where the time goes](where-the-time-goes.md)
- [Why 300,000 transfers a second caused resends](peak-load.md)
- [Throughput at 150 validators](throughput.md)
- [A validator's CPU time for each transfer](validator-cpu-time.md)
