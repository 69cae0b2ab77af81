# The backlog of a stall collects at censors

On 150 machines with 49 hostile validators, transfers sent around a power cut of all validators took up to 21 s, although all voted again after 6 to 12 s.

## Where the time went

The attempts of the 18 slowest transfers, the receipts per second and the validators' logs give these times, in seconds after each cut.

| Step | First cut | Second cut |
|---|---|---|
| The processes start | 3 | 4 |
| The validators vote | 7 | 12 |
| The receipts of the first new block arrive | 12 | 15 |
| The last receipt of the backlog arrives | 19 | 21 |

I first believed the report that receipts had resumed with the votes. Those were lookups of a block from before the cut.
Before the second restart's votes, one honest validator needed 6 s to start, and the quorum waited for the slowest ones.
The first new blocks held up to 103,000 transfers. The run recorded no stage times, so I could not divide the 3 to 5 s that they took.

The last 6 to 7 s belong to the client. Each of the 18 transfers was refused by several honest validators, and then waited at a hostile one that never answered.
Reconnection, the resend backoff and credit played no part: refusals arrived within about a second of the first restarts, and each was followed at once by the next attempt.
An honest validator refuses once its queue is full, and is then paused. A silent one always seems to have capacity, so it gets the rest of the backlog.
The client may resend that only when later transfers have receipts. Six of the 18 were then resent to another silent validator, which seemed emptier than the honest ones.

## The fix

1. After two attempt timeouts without a block, a validator with 32 transfers in flight gets no more that prefer another. The rest waits in the client.
2. A validator that holds a stale transfer, and has delivered nothing recently, has the highest cost.

The client's model ran 150 validators with 49 censors, 4 s of downtime and a stall of 5 or 11 s. Honest validators either refused everything or filled a queue, and the bank's own one returned or stayed down.
The table gives the seconds from the first block's cut to the last receipt of the backlog, over those eight cases. Without censors it is 1.2 s under every rule.

| Transfers/s | Before | Rule 1 alone | Rule 2 alone | Both |
|---|---|---|---|---|
| 100 | 2.2 to 8.2 | 2.2 to 8.2 | 2.2 to 4.2 | 2.2 to 4.2 |
| 1,000 | 3.2 | 2.2 | 3.2 | 2.2 |
| 4,000 | 3.2 to 4.2 | 2.2 | 3.2 to 4.2 | 2.2 |

At 4,000/s, the resends fell from 32,000 to 97,000 to between 18,000 and 28,000. At 100/s, three of the eight cases became one block slower, and the worst one six blocks faster.
Without censors, the median of a backlog can come one block later, because less of it waits in the lanes. The fix has not run on machines.

## What else was tried

| Option | Result |
|---|---|
| In any stall, treat a validator with one transfer in flight as refusing | 2.2 to 3.2 s for busy banks, but 4.2 s instead of 3.2 s for a whole backlog at 100/s. |
| The same, for a validator with an overdue transfer | 2.2 to 3.2 s for busy banks, and `stall_adds_few_duplicates` failed. |
| The same, with a stale transfer | Up to 3.2 s, because the backlog is sent within a few round trips of the reconnection. |
| The limit of 32 from the first attempt timeout | The same gain. It would also act in the short stalls of hostile leaders, where no problem was seen. |
| Let the budget for probes pass the limit | The same gain, but censors could spend the tokens that refusing validators need. |
| Close a withholding validator instead of raising its cost | Fewer resends, and the same last receipt. It could block a client whose other validators are all suspended. |

## A small backlog

A small backlog fits under the limit, and its receipts are all late, so they overtook nothing for an attempt timeout. A third rule now applies 3Δ after the first block that ends a long stall: a validator that holds at most 32 transfers, and has delivered none, loses those that it has held for an attempt timeout.
In 24 cases of the model, with 100 to 1,000 transfers a second and stalls of 5 to 11 s, 23 then drained in 1.2 s, as without censors. The cost is up to 32 duplicates for each honest validator that the first block omits. The test is `small_backlog_of_a_power_cut_does_not_collect_at_censors`.

## The last transfers of a stall

One case stayed at 4.2 s: 52 transfers from the last 2 s of the stall met censors that did not look late yet. A trace of every attempt showed why their resends went to censors again.
Each honest validator had refused once during the stall, so its queue counted as filling for 10 s, which costs more than an unproven validator. Only a repeated refusal was forgotten at the end of a stall.

| Option | That case |
|---|---|
| Apply the third rule from 6Δ instead of an attempt timeout | 5.2 s |
| End a doubled pause at the first block. I first blamed the own validator's pause, but it was suspended. | 4.2 s, not kept |
| After a long stall, forget every refusal that showed no rate | 3.2 s |
| **The first and the third together** | 1.2 s |

Of 56 cases with stalls of 3 to 11 s, 54 now drain in 1.2 s, and two in 2.2 s, as they did before. None became slower.
The cost is that a validator which has held a transfer for 6Δ, instead of an attempt timeout, can lose it to a duplicate. The test is `last_transfers_of_a_stall_do_not_wait_at_several_censors`.

## The Python client

It lacked the first two rules, and now has them, with a limit of 8 calls, because a call can be a batch. The table gives the seconds to drain a stall of 12 s in virtual time, with a third of the validators censoring.

| Validators, transfers/s | No censors | Before | After |
|---|---|---|---|
| 31, 100 | 3.5 | 7.5 | 5.5 |
| 31, 200 | 4.5 | 10.5 | 5.5 |
| 150, 100 | 3.5 | 4.5 | 4.5 |
| 150, 200 | 3.5 | 5.5 | 3.5 |

The test is `test_backlog_of_a_stall_does_not_collect_at_censors`. It does not have the third rule.
It also forgets the refusals of a long stall, which shortened 3 of 16 cases by 1 to 2 s, and lengthened none. That test is `test_one_refusal_in_a_stall_does_not_send_the_backlog_to_censors`.
