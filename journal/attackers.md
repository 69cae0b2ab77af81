# Attackers

## Problem

The pace and the guard came with a proof sketch and no adversary. A weak attacker proves nothing, and
the same attacker has to run in the simulator and as 49 separate processes.

## Structure

| Option | Result |
|---|---|
| A hostile validator written from scratch | Not built. It would repeat lanes, sync and restart only to follow the chain. |
| Wrap an honest validator, and send private votes to every colluder | Kept for `offset-seed` alone. Elsewhere the wrapped validators would form certificates that no honest one has, enter other views and stop being a model of the honest state. It also costs f² messages per vote. |
| Share the keys in the simulator | Not built: a second code path that processes could never run. |
| Wrap an honest validator that follows only forwarded certificates, and mirror votes | Chosen. |

With mirroring, each member signs whatever it sees an honest validator sign, and sends that to one
coordinator. The coordinator then holds a certificate for anything with n - 2f honest votes, and an
attack is only a rule for who gets which certificate when. Links between colluders take no time in
the simulator, so this equals shared keys. Plans derive from the view number, so members never
negotiate.

The timed attacks get links without delay to every site (`is_adversary_everywhere`). They react to
what they see, such as the moment at which the victim forwards a certificate, so they need no model
of the network and run unchanged on loopback.

## What they broke

### Overtaking broke P4

Found by reading the finalize rule, then confirmed. A validator voted finalize only for the view that
it had just left. Hostile leaders run a view with two sites and their own votes faster than one
message reaches the third site, which then gets view v + 1's certificate before view v's and never
votes in v. With 16 validators, 6 of 12 runs of 300 views broke the five-view bound, with up to 7
views, and all 12 lost an honest leader's view.

The first fix is a finalize vote on any late notarization. By argument it is not enough: the
coalition can finalize the last of many fast views first, and the earlier finalizations are then
never formed. So from age 5, rank 0 starts 2Δ after the view. The attacker was extended to do this,
and with the first fix alone (`guard_start_delay = 0`) it still breaks the bound.

One effect remains. A hostile view's finalization can arrive before that of the honest view just
before it. The honest block is then final earlier, as an ancestor, but has no certificate of its own.
The honest-leader checker flagged that in 24 of 24 runs. It now accepts such a view only if no honest
validator voted nullify in it and a later view is finalized, which implies that its block is final.
The count of views to finalize still uses certificates alone.

### One honest holder delayed every receipt by 9 s

A voter accepts a tip on f + 1 reports, of which f can be false. A hostile leader gave 60 batches to
one honest validator and got them finalized. The others fetched them one parent at a time, each from
random reporters. `stall-cost.md` has the fixes.

### One block could leave out a whole interval

Lanes flushed just before the proposal, so nothing was overdue when it arrived. See `stall-cost.md`.

### Storage copied unordered batches at every append

Unordered batches are copied forward after four segments. Once the copies filled a segment, each
append started another one. With the simulator's 64 KiB segments, 200 views took 2.9 GB, and one
sweep exhausted the machine's 125 GB. Copies no longer count toward a segment's size.

## Mistakes in the attackers

- The withholding members dropped all votes, and durability certificates are not forwarded. They
  never saw a durable block, so each lane attack worked once, and their unordered batches triggered
  the storage bug above. The counters showed every action firing, so they did not reveal it. With
  that attacker `censor-stall` measured 1,984 ms, and a defence looked useless and was reverted.
  With the repaired one it measured 2,546 ms, and the defence came back.
- Six of the ten tests that remove a guard rule first found nothing in 60,000 views. They waited for
  a P4 violation, which takes two failed guarded views in a row. They now count one failed guarded
  view, which cannot happen at their sizes. The attacker also aimed only at the vote window, and now
  aims at the close timeout too.
- Sustained 2 MB chains make the simulator hold n copies of each. `withhold-large` sends them in 4
  of every 64 views, so the cost of doing it in every view is not measured on the final code.

## What held

No attack split the votes of a guarded view, on the reference network or with every link at 0.9Δ.
A guarded view with an honest member always finalized, so the measured maximum is 4 views.

## Not attacked

- A supplier that answers the first request for a chain and then one batch at a time.
- Making the load heavy with replayed transfers. A scenario file can only lower the threshold.

## About the long runs

The million views at n = 31 ran before the strict flush, the wait for the rest of an answer, and the
attack on the close timeout were added. The voting rules were final. The 50,684 views at n = 150 ran
with all three.

With a committee of 2, `split-vote` gave 134 finalizations of over 4 views where the formula predicts
about 212, and `split-vote-silent` gave 203 on the same seeds. The former releases withheld
finalizations, which splits runs of failed views after the fact, so only the latter tests the formula.
