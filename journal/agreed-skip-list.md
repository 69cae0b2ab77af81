# One agreed skip list

## Problem

Each validator kept its own list of proposers whose turn had failed. A model's review showed that such lists never recover. While hostile
validators withhold their votes, one honest validator's entry fails an honest leader's view. The others list that leader, which evicts an entry
that somebody else still holds, and so on. After 100 s of partitions, hostile validators led 80% of the blocks, at a p99 of 5.2 s
(`exclude-leaders-then-withhold`, n = 150, 300 s, seed 1). The checker was silent, because one listing excused a leader for a whole term.

## Options

| Option | Result |
|---|---|
| Local lists with more excuses | There were already five: a Δ excuse, a 2Δ threshold for closures, an early end, clearing, and growing terms. Three of them had attacks of their own. |
| A list in finalized proposals | Exact agreement, but it needs the same accusations as evidence, plus a proposal format and checkpoint state. Not built. |
| Threshold certificates of failure | One validator that the leader never talks to blocks them, so they need amplification anyway. Not built. |
| **Unsigned accusations, with Bracha's two thresholds** | Chosen. It replaces all five excuses by one rule. |

At n = 16 over 900 s, partitions included, seeds 1 and 2:

| List | Hostile blocks | p99 after 120 s | Longest gap |
|---|---|---|---|
| `--weaken local-skip-list` | 74%, 71% | 3,987, 3,910 | 4,452, 4,607 |
| Agreed | 45%, 47% | 1,240, 1,239 | 1,101, 1,083 |

The local list does not always sustain itself. On later code, seeds 1 to 3 gave 43%, 87% and 72%.

## Bounding the messages

The prototype broadcast a change within Δ / 2, and repeated itself every 5Δ. Given one honest accusation, f validators can raise the adopted view
in 2,048 steps, and each step makes every honest validator broadcast. By calculation that is 3,000 messages a second per validator, about as many
as all votes in the short interval.

| Idea | Why not |
|---|---|
| Send only changed entries | It bounds bytes, not packets, and a restarted sender could not withdraw anything. |
| Adopt only a view that f + 1 senders name exactly | Honest senders move on to later views, so a view can be effective at one validator and never reach f + 1 at another. |
| Round views to multiples of 16 | Ties decide evictions, and with a small f a proposer can stall repeatedly within one tie. |
| Send at once only what would change the list | Two entries can leapfrog at the cutoff. |

The short gap was needed only because a validator counted its own unsent accusation. It now counts what it has sent. Whoever skips a turn then
knows of f + 1 honest messages that are already on their way, whatever the gap is. So the gap is 3Δ and the repetition 20Δ: at most 500 messages a
second, and 75 when nothing changes. The price is that an evicted proposer can fail unaccused for 6Δ or more instead of 4Δ.

## Honest leaders that are listed for another validator's fault

This is not closed. Take a view with 100 notarize votes, 49 validators that only vote nullify, and one that is silent. Either the leader is honest
and one validator is cut off, or the leader left out one honest voter and a colluder plays dead. A validator sees the same messages in both cases.
A rule that excuses the first gives the second an unlimited number of stalls.

| Idea | Result |
|---|---|
| Voters relay the proposal, and a timely proposal excuses the leader | The prototype's hostile share fell from 49% to 35%, but a leader that sends one voter a second proposal then stalls for ever: p99 879 to 2,149. A repair needs signed proposals and, by calculation, a timeout of 5Δ or more, which raises the cost of every stall. |
| Clear the list above f accusations | The attacker stops at f, or has one honest leader accused to free all 49. Not built. |
| A trial turn for listed proposers | A hostile one passes it and stalls in the next. Not built. |
| Evict first offenders before repeated ones | Little gain for a second agreed value per proposer; see below. |
| **Wait for a quorum that is being checked, and add the backoff when a deadline expires** | Kept. A validator whose CPU had just become slow used to accuse the leader. The test with 600 ms jobs showed it. |
| **Drop the deadline of 2Δ after the notarization** | Kept. It left honest leaders about 100 ms of slack and did not lower a hostile leader's worst case. With votes withheld and each disk stalling for up to 300 ms once a minute, wrong listings fell from 4 to 0 in 600 s at n = 22. |
| **Judge nobody during the first 2.5 s of contact** | Kept. On 150 machines, every healthy run had listed one proposer while the validators were still connecting. A hostile proposer gains one stall per start. |

A Monte Carlo model of the list alone shows how much wrong listings cost. It has 400,000 views, hostile leaders that always stall, and honest turns
that fail with probability q:

| q | Honest entries | Stalls per 100 blocks | Blocks after 3 or more failures | The same with repeated offenders kept first |
|---|---|---|---|---|
| 0 | 0 | 3.3 | 0.005% | 0, 3.3, 0.005% |
| 0.5% | 4.4 | 4.7 | 0.013% | 4.9, 5.7, 0.018% |
| 2% | 8.4 | 9.4 | 0.11% | 5.3, 6.0, 0.045% |
| 10% | 16.3 | 21.8 | 1.5% | 14.2, 18.5, 1.2% |

I expected each wrong listing to release a chain of 49 stalls. It does, but one at a time, and the chains of several listings overlap, so the cost grows
only with the square root of q. An earlier trial on 150 machines had a q of about 0.5%.

## The exact rules

**1. A turn fails** if it ends with a nullification or a closure, or if neither its view nor a later one is finalized by its deadline.

| Proposer | Deadline | Why an honest one meets it |
|---|---|---|
| Leader | 4D after the timeout starts, or after the notarization if it has not started | Everyone holds the notarization by 3Δ. The finalize votes take Δ. |
| Committee member | 6D after entry to its rank, unless the guard ends first | Its candidate takes 3Δ. The confirmations and two rounds of votes follow. |

A validator accuses nobody for a skipped turn, or for a view above age 5, which a stable network never reaches. After a start, it accuses only
once it has known the proposer and a quorum for 2H + 5Δ, because messages are lost while connections open.

**2. The validator accuses** the proposer by naming the turn's view. The turn is *covered* if the validator already holds an accusation of that
proposer for which a peer may have skipped it: one that has not expired, and was not evicted 6Δ before the view opened. It then only raises that
accusation toward the turn's view, as far as the expiry stays the same. Without this exception, each skipped view would renew its own listing.

**3. Validators exchange accusations.** One unsigned message holds the sender's latest accusation of each proposer, and replaces its
previous message. It leaves after a change, at most every 3Δ. It is repeated every 20Δ while any accusation is unexpired, and precedes
a restart answer. For each proposer, a validator sorts the views that it has received:

| View | Is | Because |
|---|---|---|
| The (f + 1)-th highest | adopted as its own accusation | an honest validator holds it, or a higher one |
| The (2f + 1)-th highest | *effective* | f + 1 honest validators have sent it, so all will adopt it |

**4. The list** holds the proposers of the f most recent effective accusations. An accusation expires at the second multiple of 1,024 after the view
that it names, so it lasts at most one *term* of 2,048 views. That is 34 minutes with one-second blocks. A new epoch starts with an empty list, and a restart [restores it](bugs/skip-list-lost-at-restart.md).

**5. A listing applies** to the views that open 6Δ after its accusation became effective. While other listings wait, that can take twice as long.

| Property | Argument |
|---|---|
| Lists agree | An accusation that is effective at one honest validator is adopted by all within Δ, and effective at all within 5Δ. After lost messages it takes 20Δ more. |
| Hostile validators cannot list anyone | f accusations reach neither threshold. |
| A listing does not renew itself | The accusations that made one validator skip a turn have reached the others before it opened. |
| Hostile validators lead under half of the blocks on average | At most 49 honest proposers are listed, so the expected hostile share is at most 49 / 101 = 48.5%. |
| That share returns to a third within one term | A stable network causes no accusation of an honest proposer, and completing an old one late does not extend it. |
| A stall costs an identity | f + 1 honest validators accuse the leader, or find it inactive and end its view at once, or hold a timely finalization. |
| An old accusation hides no stall | One honest accusation lets hostile validators have any earlier view adopted. Whichever they choose, rule 2 then lists the proposer until a multiple of 1,024. So it can stall twice in a term, and in any turn before its listing applies. |
| The list cannot follow the election | By rule 5, the proposers that any honest validator skips in a view are at most f, and are fixed before the view's leader is known. |

**An honest proposer can be listed for another validator's fault.** While f validators withhold their votes, one more that is slow or cut off
fails every honest turn, and no validator can tell that from a leader that left one voter out. If the list is full, each such entry
evicts the oldest one, whose proposer can stall once more.
