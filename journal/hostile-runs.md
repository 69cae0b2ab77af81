# What a run of hostile leaders costs

## Problem

On 150 machines a hostile leader cost 440 ms, a hostile committee member 600, and a guarded view 200 more than an ordinary one. Skipped views raise the
age, so 164 of 1,587 views were guarded. A disagreement about one batch failed three views and then all 18 ranks of the fourth, which took 50 s.

## The guard moves from the fourth view to the fifth

The five-view promise already rested on the fifth view alone, because the skip list and the inclusion rule could fail the fourth. So the fourth view
paid for a committee and gave no guarantee. It is now ordinary.

Simply removing that guard would have been worse. The fifth view ignored the list, so listed members could stall it for ever at 600 ms each: by
calculation, two in a row about once in 300 s. The fifth view therefore goes through its committee twice, first with the list and then without.
A committee of 43 with the list always on has the same failure probability on paper, but only for a list that is fixed before the seed is known.

By calculation this makes guarded views a third as frequent, and saves 160 to 200 ms in a run of three or more failures. It was not measured alone. The cost is
margin: blocks used to take at most four views, and now take up to five.

The ranks' timeouts still double from rank 6. Without that, a network whose delays exceed Δ would spend 36 ranks on every block. No local rule can fail
a rank any more, so a disagreement no longer gets that far.

While reading the guard I found that a late finalization could lower a view's age at one validator first. It would close a rank while another still had the
doubled vote window. The close timeout now keeps the age at which the rank began. No run has shown that fault.

## The inclusion rule refuses once

| Option | Why not |
|---|---|
| Refuse in all four ordinary views | A disagreement costs four timeouts per block. |
| Refuse only at age 1 | One skipped colluder gives the next leader an empty block. |
| Vote once f + 1 others have | A leader shows its cut to one honest validator a second early, and the 49 add their votes. |
| Never refuse, only accuse | Three early voters and 49 accusers notarize any old cut, and 49 accusers list nobody. |
| **Refuse one cut between finalizations, then vote and accuse** | Chosen. The previous trick now costs an identity first. |

## Timers

Simulated p99 and p99.9 in ms: n = 22, 16 seeds of 44 s from the attack's start, 40 transfers/s. Each pair is one build with the change off and on.
Small networks have heavier tails, because one validator can lead twice before it is listed.

| Change alone | `censor-stall` | `deadline-cut` | `withhold-finalization` | Kept |
|---|---|---|---|---|
| Nullify at 2Δ without a proposal | 1,572, 2,227 to 1,464, 2,014 | | | No |
| Start the timeout with the own vote | 1,587, 2,275 to 1,572, 2,275 | 1,502, 1,934 to 1,495, 1,954 | 1,530, 2,198 to 1,537, 2,266 | No |
| Send `Ready` for the next view once a later tick has passed | 1,572, 2,227 to 1,586, 2,227 | 1,498, 1,978 to 1,494, 1,978 | | No |
| An incomplete block makes its tick due again when it is final | 1,545, 2,198 to 1,545, 2,150 | 1,420, 1,922 to 1,380, 1,853 | 1,656, 2,419 to 1,600, 2,360 | No |

The first only beats a leader that is silent. One that sends its proposal to 52 voters costs the full 3Δ again, so it would have improved a benchmark and not the worst case.

I expected 170 ms from the second, and first measured exactly that: 1,498 to 1,332 under `deadline-cut`. The attacker was still aiming at the old deadline and
got itself listed. Once it aimed at the new one, in a second build, the gain was gone. The rule would also have failed a view whenever one voter paused for 200 ms.

The fourth gains at a light load only. At 20,000 transfers/s and n = 150 under `withhold-votes`, honest blocks are often incomplete too: 12 s had 60 views instead of 50, and the p99
rose from 938 to 973. The commit "Make a tick due again as soon as its incomplete block is final" has it.

In traces of `withhold-finalization`, a hostile step takes 300 to 350 ms, of which 300 are the timeout that an honest leader needs. No timer has much left to give.

## What remains

Over 300 s at n = 150, three attacks still have a p99.9 of 2.4 to 3.3 s, and `censor-empty` a p99 of 1,636. Its longest gap between blocks is only 1 s, so its tail is
probably a chain of empty blocks. It was not traced, and voting for the second empty cut may contribute.

## Not built

A confirm vote between the candidate and the notarize vote would cut a hostile rank from 5Δ to 3Δ, and add a round for an honest one. With rounds of 85 ms
that breaks even on average, and unlisted hostile ranks are now rare.

## Packet loss

With f validators crashed, every round waits for every packet. At 1% loss and n = 61, the simulated p99 was 7.0 s. It was 4.5 s without the skip list, and 4.8 s with a view
timeout of 9Δ as well. So wrong listings make it worse, and longer timeouts do not help. The cause is a retransmission timeout in nearly every round.
