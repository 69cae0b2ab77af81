# Attacking the consensus rules

A model that had not written the rules read them, wrote eight attackers, and ran them in the simulator. This is a review, and no audit.
It found no fork and no lost receipt. It found six faults, none of which the existing behaviors had shown. Times are in ms unless stated, and each figure is one run.

| | Fault | Attacker | Before | After |
|---|---|---|---|---|
| 1 | A guarded view with split votes ran all its ranks | `split-candidates` | Receipts resumed 73 s after a partition, n = 150 | 1.5 s |
| 2 | An old accusation hid a stall | `backdate-accusations` | 546 stalls in a term, n = 16 | 24 |
| 3 | A leader could be listed after its election | `rotate-skip-list` | 57, 51 and 57% hostile blocks, n = 31 | 50, 44 and 48% |
| 4 | The coalition chose which guards to keep | `select-guards` | 49.3% hostile blocks against 46.1% without the attack, n = 16 | 43.6% |
| 5 | A withheld proposal was requested from any peer | `hide-blocks` | p99 1,627, n = 150 | 1,516 |
| 6 | An endorsed cut was refused when the guard ended | `skew-confirmations` | An honest view failed in 2 of 3 seeds | Neither of the two |

Each fix has a test that failed when the fix was removed.

## 1. Split votes in a guarded view

The proof that honest votes never split assumes a stable network, and nothing said what happens to a view that opened before. While one honest validator
is absent, only the coalition completes certificates. It kept the candidate of rank 0, released that rank's closure, and let the others vote for the
next block. The returning validator got the candidate and voted for it. With 100 votes against 1, no rank could help, but the view had to pass all
36, and from rank 15 each hostile one takes 8 s. One validator's partition of 5 s cost 24 and 47 s at n = 31, and 73 s at n = 150. The checks
allow a minute, so only the last run broke a promise.

| Option | Verdict |
|---|---|
| No doubling by rank | About 8 s remain, by calculation, and a network that is slower than Δ recovers later. Not built. |
| Nullify on seeing two different candidates | A stable view can have two, of which nobody voted for the first. The coalition could then fail every guard. |
| Nullify 3Δ after a quorum has voted | Alone it breaks P4: 52 honest and 49 hostile votes are a quorum while 49 validators still wait for an honest member. |
| **That timeout, and validators join f + 1 notarize votes for a candidate** | Chosen. On a stable network the notarization then precedes the timeout. |

My first attacker held the closure back until the validator returned. That failed, because the validator found the member inactive and completed the closure itself.
The final one produced no long stall with a crash or a pause, only with a partition.

**What remains.** During an outage the coalition can raise the age, which doubles the timeouts. After a 12 s partition of one validator at n = 31, with
`abandoned_guard_count = 4`, the last waiting receipt came after 6.7, 7.2 and 11.2 s, against 4.9, 6.2 and 6.2 s with 0. By calculation each hostile rank at the
front of the next committee can add 8 s. Removing that would give up progress on a network that is slower than Δ.

## 2. Backdated accusations

A validator adopts the (f + 1)-th highest view. With one honest accusation, the f hostile ones decide that value, so they can have *any earlier view* adopted.
After a stall in view v they sent v - 2,047. It covered the turn, so nobody accused, and it expired in the next view. The honest accusation costs one turn per term:
a member sends to a single validator, which alone judges it. No earlier attacker found this, because it works only from view 2,048 on.

| Option | Verdict |
|---|---|
| Cover a turn only if this validator skipped it | The coalition makes one validator skip, and the others renew an honest listing for ever. |
| Ignore accusations that are about to expire | It moves the boundary, and the attack moves with it. |
| Signed accusations, adopted exactly | By calculation, 49 muted validators and staggered real accusations still allow a stall in about half of the turns. |
| **Expiry at multiples of half a term** | Chosen. Whatever covers a turn also lists its proposer until the next multiple. |

The same trick works on the order of eviction, with a view just below a full list. So a covered failure now raises the held view as far as its expiry allows.
A scripted test shows that part; no simulated attacker does. The price of the fix is that listings end together, so the start of an attack can repeat every 1,024 views.
With a term of 512 views at n = 31, the stalls fell from 128 to 31.

## 3. A list that follows the election

"At most f are listed" held at every moment, and still did not bound the share: the coalition could complete an old accusation of each new leader, which evicted another.
My first attacker did so while the leader waited for its tick. The fix for fault 2 happened to stop that, because the failed turn raised the entry above all old accusations.
The second one learns the leader early, from a notarization that it withholds, and so gets every honest leader that follows a hostile one.

Using the list of the previous view is not enough, by reasoning: while the list changes, three validators can each skip another set of f, and one skip fails a view.
So a listing now applies only if its accusation was effective 6Δ before the view opened. Every validator has those, so together they skip at most f. That made the
delay of 1.5Δ before an accusation unnecessary. A failed leader that is elected again within 6Δ can stall again.
The runs have about 200 blocks each, so one share has a standard deviation of 3.5 points. The bound at n = 31 is 47.6%, and the means are 55% and 47%.

## 4. Selected guards

With f honest proposers listed, skipped views are so quick that a hostile block's finalization can be held for four views within its deadline. The coalition saw the
committee, and ended the guard unless one of its members would replace the listed leader. I had calculated a gain of 1.4 points, and measured 3.2 over 6,000 views
with the same leaders. The same gain at n = 150 would pass one half.

| Option | Result |
|---|---|
| A guard never skips its leader | 43.6%, but a listed hostile leader then stalls every guarded view that it leads. An existing test caught that. |
| **It skips the leader only once every view since the last finalization is nullified** | 43.6%. Keeping a finalization open through a stall misses its deadline, which costs an identity. |

The attacker was not retuned for the new rule, so expect 46.1% from the best one.

## 5. Hidden blocks

A turn is judged at its finalization, but a receipt needs every honest validator to have the block. A proposal that went to 52 of them was requested from two
arbitrary peers, and the slowest of 49 fetches set the time. It is now requested from its voters. Both runs are seed 2, 60 s and 20 transfers a second, and differ only in this change.

On later code the same run gave 1,878, beside 1,440 for `censor-empty` and 2,003 for `censor-stall`. Ten hostile proposals were not notarized, against five before. The five that I
traced each followed another hostile view and got too few votes, probably under the inclusion rule. I did not find which change raised that number.
The batches with few holders add less than I expected: before any fix, 1,662 against 1,559 for `deadline-cut`, and nothing at n = 31.

## 6. A second inclusion check

The inclusion age allows for one check, within Δ of the proposal. A finalization that ended the guard made a validator check a cut again, one delay after it had
endorsed it. It takes links of 0.94Δ, `split-vote-unfinalized` beside `skew-confirmations`, and thousands of views. A validator now votes for what it has endorsed.
The first 60,000 views found nothing. The attacker's target was then also the muted validator, and another target showed the fault.

## Attacks that failed

| Attack | Result |
|---|---|
| `random-consensus`, which also feigns restarts to withdraw statements: 60,000 views at n = 4 to 13 | No violation; 155 blocks took five views |
| The same with every proposer listed, on links of 0.9Δ: 3,500 guarded views at n = 4 to 10 | Each finalized |
| Six new behaviors with partitions, pauses, crashes, power cuts and changes of epoch: 1,200 runs | One false alarm, below. The longest gap after stabilization was 4.4 s. |
| `skew-confirmations` alone, on links of 0.9Δ to 0.94Δ, at n = 7 and 61 | No refusal. At n = 7, honest views fail with an inclusion age of 2.8Δ, and not with 3.0Δ. |
| `stall-downloads` at n = 61, 250 blocks behind | Pauses of up to 2.7 s in some seeds. After the separate change to stalled downloads, 0.3 s in two seeds. |

`too-few-holders` failed once, for a tip below one that the parent had ordered. Such a tip orders nothing, but the check knew that only from durable blocks. It now follows the proposals' ancestors.

Late votes and the budgets of peers were only read. I found no way to charge an honest peer, and wrote no attacker beyond `flood-votes` and `flood-kinds`.
By calculation, previews can delay a voter's inclusion check beyond 3.4Δ at n = 150 on links slower than 0.75Δ. The simulator has at most 64 sites, so I did not run that.

## A later sweep: an honest member accused for a repeated cut

One seed in about 95,000 (`repeated-candidate.toml`) gave a hostile rank both a candidate and a closure. The next member repeated the candidate, as it must. Nine validators
finished verifying the closure first, checked the block as if it were new, and accused that member for its old cut. A repeated block now waits for its candidate.

## What a consensus message can cost

These limits are for one sender, whatever it sends. They apply within its [budget as a peer](../docs/internals/lanes.md).

| Message | Verified | Stored | Sent in response |
|---|---|---|---|
| Vote | Once. For subjects that under f + 1 validators have signed, four checks and then one every 10 s. Votes that no certificate needed share one job at a time, at the lowest priority. After an invalid share, the sender's votes are checked only if a quorum needs them. | In memory, its first vote of each kind within 8 views of the current one: 3 per view, and 4m more if the view can be guarded. On disk, one proof per kind of offense. | Nothing. f + 1 senders can cause one nullify vote and one `Ready` per view, and one close vote per rank. |
| Two conflicting votes | One check at a time. None after a proof, or for 30 s after a failed check. | That proof | Nothing |
| Certificate | One check at a time, and only if it is new. None for 30 s after a forgery. | 96 that wait for their check. A valid one is logged once. | A valid one is forwarded once. |
| `Propose`, `Repropose` | One hash, if the sender has that rank in the current view | The first for each of its ranks, and one for a later view. It is logged only if it gets a vote or is finalized. | One vote per rank. One request for missing certificates at a time. |
| `Proposal`, `Ancestors` | One hash per proposal, if it was requested | Only what was requested | The request for the next chain |
| `GetAncestors` | Nothing | Nothing | At most 64 proposals, or 128 KiB of cuts, paced as a bulk answer |
| `Ready`, `CandidateHeld` | Nothing | One view number, and one bit for each rank of 10 views | As for a vote. A quorum of confirmations causes one notarize vote. |
| `Accusations` | Two selections among n views per changed entry, for one message per 1.5Δ with a burst of 8 | One view number per proposer | At most one broadcast of 10n bytes per 3Δ, for all senders together |
| `Heartbeat`, `GetCertificates`, `GetProposal` | Nothing | Nothing | One proposal, or the certificates that the sender lacks: those of the current view, or of at most 32 unfinalized views |
