# What a handover waits for, and who may read

A model's review of 0.2.0 attacked changes of members with real processes. The validators' side had three kinds of fault.

## Waiting was a convention

Only the submitter's command waited for late members, and validators went ahead with a quorum after 100Δ. One hostile member could
therefore start an epoch in which it was needed, and stop. The same timeout left an honest, partitioned member in the old epoch, where a departed
and a hostile member formed a quorum with it: two valid receipts for one id.

| Option | Result |
|---|---|
| A longer timeout | Moves the attack. A timeout cannot tell a late honest member from a hostile one. |
| Wait for everyone, always | One hostile member blocks every change, including its own removal if it has an accomplice. |
| A skip list that a quorum signs | Chosen. People decide, and the decision counts toward f. |

The list is signed by the next members, because they bear the risk. It is outside the configuration's digest: a member can sign that it is ready and then never
prepare, and by then the shares exist, so the same configuration must be able to get a second package. Claims therefore name the configuration and list its
packages. The first version missed one place: the API took the second package for a repetition of the first, and reported success without storing it.
The simulator bypasses the API, so only the tests with real processes found that.

The cost is that a hostile next member can delay a change until operators skip it. The reviewing model's script for retention expected activation with two ready members
stopped, and the script for the fork expected the opposite. Both cannot hold; 2 departed + 2 stale + 1 hostile is a quorum of 7.

The fork has no complete fix under asynchrony, so `docs/internals/epochs.md` states the bound. Rejected: stop voting once f + 1 members claim a later epoch. With 49 hostile, 49 departed and 3 stale
members, only 49 can make that claim. Asking all claimants for the handover at once was rejected too, because at each ordinary handover a slow
validator would fetch up to 149 copies. Doubling the requests per round reaches 99 sources in 7 rounds instead of 99, and one request per peer and heartbeat keeps the
worst verification load at 49 a second, against 40 before. These figures are computed, not measured.

## Prepared was a latch

The claim was set once, "so that a briefly late member delays nothing", and ignored the vote floor. It is now derived at every step. That broke the amplification
rule: a member that reports because f + 1 others do would keep a withdrawn report alive for ever. So a report states only the member's own view, and f + 1 reports
lead to an acceptance that is never announced.

Withdrawal gives a hostile member a new move: withdraw while an honest leader proposes, so that the view fails and the leader is accused. Acceptance lasts 5Δ
to cover that. It follows that a member which fails in the last seconds still counts, and no protocol can avoid such a window. The limit
quorum(n) - removed > f(next) makes the window harmless for stored blocks. With it, downloads from departed members are unnecessary, and were not built.

The limit also made the scenario for rule 7 illegal: it grew from 4 to 10, so that the victim could vote in the new epoch while a quorum of founders stayed in the old one.
Under the limit that needs a member in both epochs. The scenario now uses a twin, and the weakening still fails it.

## Authority came from an id

Rival changes give one id to different joiners, and a wiped validator believes that epoch 0 is current. The review proposed two local fixes. Each was too narrow.

- "Admit a local configuration's identity only if no verified state assigns its id" locks out a validator whose peers have all replaced their identities during its absence.
  Instead the core gets the identity with each message, and an unverified one can only prove a handover. The roster admits a contested one briefly, while no quorum is connected.
  The dialer used to pick one of its identities at random, which would now have opened useless connections. It starts with the current one.
- "Admit departed members only after the immediate predecessor" leaves the time before the wiped validator learns of any handover, in which it downloads later blocks and takes the
  removed member for a current one. All blocks now leave through one gate, which closes while the log is past the known epoch.

## Equivocators

The status page now counts every proven offender toward f. A first version also made `/safez` exclude equivocators, and the upgrade test timed out: its network holds old evidence
of conflicting votes. Evidence lasts for the whole epoch, so one accidental twin would have forbidden all maintenance in a network of four. `/safez` kept its rule, until [a later review](change-review.md#equivocators-and-safez) reversed that.

## Whether the tests can fail

Eight fixes were removed one at a time: the wait, the vote floor, the withdrawal, the next epoch in `/safez`, the identity check, the predecessor rule, the keyring's thread and the gate.
A test with real processes failed for each of the first seven. Nothing failed without the gate, because an unmodified departed validator never reaches a wiped one.
A first attacker failed too: it talked so often that the wiped validator asked only the attacker for blocks. One that sends a later certificate and is then silent for 4 s
reads a later block without the gate, and none with it.

## Types

| Change | What it removed |
|---|---|
| `Input` and `Output` are generic over the peer and the message. | A hand-kept list that rewrote indexes in place. It showed that the timeline compared a lane index with a member id. |
| One `Envelope` | A second wire form, and a custom decoder against nesting. It costs 2 bytes per message in epoch 0. |
| The log, the floors and the write counts move from machine to machine. | The storage mirror, the translation of sync counts, and a signer that panicked |
| Job results are one enum. | Trial downcasts. `io` may not import the components, so it names the enum through an associated type. |

Lending the log to each machine as a parameter was rejected: it would have changed every method of the validator and the adversary, and gains nothing over moving it.
