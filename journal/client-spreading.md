# Spreading a bank's load, and not amplifying a stall

## Problem

With a budget per lane, a loaded network guarantees a lane under 2,000 transfers/s, and the busiest bank sends up to 80,000. Failover is then
the normal path, and a third of its destinations are hostile. On 150 machines, a stall also made clients send each transfer to five more validators.

"Model" figures are from `cargo test -p morrow-client --test client spreading -- --nocapture`: one bank in virtual time, lanes that say `busy` at
300 ms of queue, and a p99 of 1,230 ms without faults. "Simulator" figures are single runs with 150 validators, unless stated.

## What each change gains

The last column is the new client with only that rule turned off.

| Case, in the model | Rule | Before | After | Without the rule |
|---|---|---|---|---|
| A bank sends 40 lanes' worth: resends for 80,000 transfers | Copies to the own validator obey its pacer | 19,367 | 438 | 25,558 |
| It sends 4/3 of its own lane's rate: p99 | Aim at half the rate at which the lane refused | 1,500 | 1,240 | 1,450 |
| 49 validators delay by 250 ms, or by 550: p99 | Avoid lag above the median | 1,460; 1,750 | 1,230; 1,230 | 1,460; 1,750 |
| 49 drop everything for 2 s in 12: resends for 400,000 | A repeated suspension counts as lag | 6,288 | 2,108 | 6,296 |
| A 12 s stall: duplicates for 2,400 waiting transfers | 128 + 5/s + 0.5% resends without evidence | 1,701 | 202 | 1,701 |
| All refuse for 12 s: resends for 24,000 | Asking a refuser again costs a token | | 2,750 | 3,387, and a median 1 s higher |
| 1.5 times the capacity | Shed after 3.6 s | Timeouts after 60 s | Over 95% of the capacity, and refusals within 400 ms | |

In the simulator, a 12 s partition at 20,000/s on the earlier lanes took 1,196,484 requests for 430,121 transfers and drained in 5.3 s. The new client took
556,194 and 3.1 s. The second binary also had the new skip list. With lane budgets it drains in 3.3 s, with 957,260 requests, most of them refused in the first 2 s after the heal.

With lane budgets and a bank that sends half: 160,000/s with its validator killed gave a p99 of 1,085 ms, and 200,000/s gave 1,453. With its validator down
and 48 running `delay-transfers`, at 2,000/s for 100 s, its p99 was 1,269 ms, against 1,246 over all banks.

## Rate, not window

Receipts come once a second, so a window reopens all at once and the client refills the lane's queue. The pacer counts accepted transfers with a decay of 5Δ instead.

- Three quarters of the refused rate gave a p99 of 1,360. The measured rate includes the transfers that filled the queue, so it never drained.
- The limit is dropped after 10 s, not raised slowly. By reasoning, a slow rise keeps the queue half full for seconds, and a jump fills it once.
- Pauses capped at 8Δ let 49 validators that always refuse draw 2,573 `busy` answers, which failed a test's limit. The cap is 32Δ, and only for a validator that delivers nothing.
- **A late `busy` raised the limit.** Each refusal set the estimate to the present load, which included unanswered transfers. The model refused at once, and
  did not show it. At 300,000/s offered, the simulator had 7.9 million requests for 2.8 million transfers. A late refusal now only lowers the estimate, and
  `overloaded` no longer backs the transfer off. Together they gave 4.7 million, and cut the partition's drain from 4.7 to 3.3 s.

## Lag

Mean latency needs hundreds of samples, because the wait for a block varies by a second. A timeout that adapts can be raised by the attacker. Lag compares
a receipt with the latest transfer of the previous block, so one late receipt is evidence, and a stall is none.

A memory of 200 times the lag was not enough for a bank with 100 transfers/s: p99 stayed at 1,420 and 1,480. With under one sample a second, it saw only part of
each lag, and soon forgot it. A validator that lags now also loses its proven state, and returns only through the one probe in 512 transfers.

## Shedding

A client cannot tell a file of a million payments from an overload, so shedding is a setting. The gateway and `bench load` turn it on.
It needs 3.6 s of full lanes with receipts arriving, so that a stall's backlog is kept.

The first version never reached the submitter from `ClientConfig`. The model and the simulator set it directly, so only real machines showed that nothing was
refused. A test now runs it on real processes. Four local validators at 1.5 times their budget then acknowledged the budget's rate, with a p99 of 909 and 943 ms in two runs.

Shedding only at ticks let a transfer that was refused late go first again, as the oldest, and again. Checking before each send cut the steady p99 of four simulated
validators from 2.1 to 1.1 s. The median refusal then takes 690 ms instead of 220, because it includes the validator's late `busy`.

## Open

- At 300,000/s offered, before that last change, the simulator acknowledged about 230,000/s. In seconds 6 to 10 the p99 was still 2.6 to 3.3 s, and refusals took a median of 455 ms.
- With 49 lanes saturated and hostile clients flooding every honest validator, a bank with 10,000/s and a default weight has a p99 of 11 s. It gets its own lane
  and a fiftieth of the others, which no routing changes.
- On a machine with many times more runnable threads than cores, 60,000/s on four validators acknowledged 15,000 to 19,000/s, with over a hundred suspensions. The cause was not established.
- The Python client has no heartbeats, and its calls time out, so a stall of over 7.2 s costs one more copy of each transfer.

## A bank above its lane, under attack

Under `saturate-lanes`, the busiest bank leaves its own healthy validator because the loans are shared equally. The 49 hostile lanes ask for as much as its lane, and nothing tells them apart.
By calculation, each then gets about 0.76 MB/s, and 8,000 transfers a second need 1.9. Giving that to all 50 would take 95 MB/s, above the whole budget.
Favoring older loans would reward an attack that starts early. Only a lane weight is sound.

So client rules were tried. The first scenario has 31 validators, of which 10 run `censor-stall` with `saturate-lanes` from view 5. It has a budget of 3.2 MB/s, 150 ms of jitter, and
3,000 transfers a second for 15 s, 80% of them from one bank. The second starts with 7,500 a second, so that hostile validators have earned trust and the lanes are fuller.
The third is that of `known_issue_failover_adds_no_stall_for_a_bank_that_exceeds_its_lane`. Each cell is the mean p99 in ms, before and after.

| Rule | First, 6 to 12 seeds | Second, 10 seeds | Third, 8 to 10 seeds |
|---|---|---|---|
| No client rule, and a weight of 20 for that lane | 3,811; 3,213 | | |
| An overdue transfer goes only to a validator that has delivered since its submission | 3,996; 4,028 | | 1,986; 1,995 |
| Validators with recent receipts go before all others, even with a filling queue | 3,996; 3,996 | | 1,986; 2,058 |
| A resend to a validator without recent receipts has a copy | 3,996; 3,998 | | 1,986; 1,986 |
| Seven of eight first attempts there have a copy too | 3,811; 3,241 | | 1,986; 2,701 |
| Two of three do, and only until four validators deliver | 4,006; 3,579 | 3,889; 4,308 | 1,971; 1,992 |
| Leave a quiet validator once another has delivered a transfer that was sent Δ later, even late | 4,006; 3,813 | 3,889; 3,822 | 1,971; 1,970 |
| The same with 4Δ | 4,006; 4,006 | | |

None was kept. A copy from the start gains as much as a weight while lanes are idle, and loses as much when they are nearly full. An attacker can also avoid it by delivering first.
Its receipt proves neither holder, so the client learns later whom to trust. The rule with Δ gains up to 5%, but failed `irregular_heartbeats_under_overload_cause_few_resends`.

After [the backlog of a long stall](bugs/stall-backlog-collects-at-censors.md) was fixed, its rules were tried on the third scenario. The excess of its eight seeds was 1.1 to 1.8 s, against the test's 1.5 s.
Applying them after one attempt timeout without a block, alone or together, changed no seed. Neither did a limit of one transfer at an unproven validator in a stall. Probably these stalls end before that timeout.
A copy of every spread transfer to the own validator gave 0.9 to 2.1 s, and made five seeds slower. None was kept.
