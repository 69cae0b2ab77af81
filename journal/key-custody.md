# When a member signs a transcript, deals its share and uses a card

A second review by a model, with real processes, destroyed the group key in two ways and disclosed it in two more, each with one hostile member of four.
The cryptography held. Every fault was a decision that took its input from the channel, or from a file whose lifetime nobody had defined.
[Key erasure](key-erasure.md) covers the lifetimes. This entry covers the decisions.

## What counts as a member's answer

A member signed once every other had approved *any* transcript of the round, or had complained about *any* dealing. The idea was that neither kind
of member should hold up the round. But neither shows a valid share of the transcript being signed. A coordinator that showed one victim another
proposal left 2 honest shares of a quorum of 3, and 100 of 101 with 150 members.

| Option | Result |
|---|---|
| **Count only approvals of this ballot** | Chosen. A complainer approves after its repair, which costs one more exchange, and only after cheating. |
| Also refuse `--skip-late approvals` for a member that approved another transcript | Rejected. A hostile member could approve a made-up digest in every round, and so block the ceremony permanently. |
| Refuse it only when both proposals are known | Rejected. The channel can drop the second proposal. |

So `step` names such members and recommends the next round. `finish` and `ready` also wait while a complaint is unanswered, except after the
handover: a refusal then only keeps one more member from voting. An approval now stores the reveals that it relied on, so the member can compute its share from its own files.

## Which change a member deals for

Dealing is the one irreversible step, and it checked only that a quorum had at some time approved the files in the channel.

| Option | Result |
|---|---|
| Require `--digest` on every `step` | Safe, but it breaks every script, and invites copying the digest from the channel. Joiners have nothing to protect. |
| Look for the member's own approval in the channel | Useless. The cancelled change has it. |
| **Record the last `approve` beside the key file, with `--digest` for an offline admin key** | Chosen |
| Ask the network for the epoch | It needs credentials in every step, and a hostile validator can conceal a handover. |
| **Read the epoch from the member's own data directory** | Chosen |

The first version stopped there. The argument was that at most f honest validators miss a cancellation, and 2f is below a quorum. That was wrong.
64 seeds of the property test passed, but the long run had 13 disclosures when it was stopped after 31 CPU minutes (seed 236 is the lowest). A cancellation by a parameter change
keeps the shares, so two cancellations, missed by different members, expose f + f + f shares of one sharing. Limiting the test to f stale members per sharing would
have hidden that. A member now deals only with a certified block that is at most 30 s older than the block interval. `--assume-current-epoch` is a separate flag from
`--digest`, because operators with an offline admin key always pass the latter. An `approve` that is refused for a used card also ends the earlier approval.

No rule protects a member that deals before it learns of a mistake. The window of 30 s was [closed later](change-review.md#a-missed-cancellation).

## A card serves once

| Option | Result |
|---|---|
| Reserve the card at `approve` | Rejected. A proposal that is corrected before any step would cost every member a new card, and joiners do not approve. |
| A list of used cards | Rejected. It is a second file that must agree with the secret after a crash or a restore. |
| **Rename the secret at the first `step`** | Chosen. It is atomic, and the name tells the validator when to erase the file without unsealing it. |

Comparing configurations is not enough for a finished card: a proposer can repeat the same change with one other card. So the member must also have stepped under the same digest.
`card` draws a new secret on every run. It had reused one so that `--write-message` and `--signature` would agree; `--signature` now selects the stored secret that the signature verifies for.

## A joiner's empty vote log

An empty log claims that the member never voted. No local marker can prove that, since a restore removes it. Its own readiness in the channel is no proof either, because the channel can drop it.
`finish` therefore asks a quorum of the validators whether the change is active. It reuses the node list of the joiner's `card`, so that its arguments stay the same.
Always starting joiners as lost was rejected: growth from 4 to 7 would halt, because recovery needs more answers than there are members with a log.

## The property test

Each seed runs two resharings on 4, 5 or 7 members, with forged and cancelled changes between them. It uses the real messages, `custody` rules and `Package::verify`, on stores in memory.
Through the file store, every step would verify every dealing again; an estimate was ten times the CPU time. Tests on real processes cover that layer instead.
Secrets come from the seed too, because messages are ordered by digest and a failure would otherwise not replay.

Waiting for every member's readiness hides the first two faults. Odd seeds therefore activate with any quorum, so that each rule must hold by itself.

| Rule removed | First failing seed | Result |
|---|---|---|
| Only approvals of this ballot count | 18 | Key lost |
| A card serves once, and is kept while the share is missing | 1 | Key lost |
| The conditions for dealing | 2 | Key disclosed |

With every rule, seeds 0 to 19,999 had no violation, in 132 CPU minutes on a busy machine. They hold 46,326 approved and 19,273 activated resharings, 37,958 exposed
dealings, 144,428 steps on a replayed change, 11,981 refusals of a used card, and 7,244 shares that were computed only after the activation.
