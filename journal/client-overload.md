# One overload rule for clients

## Problem

On 150 machines at 300,000 transfers/s, refusals took seconds, clients resent 7 million times, and the p99 was 3.2 s. At 200,000/s the p99 drifted to 10 s.
The client had two rules for shedding, because the first never fired there (`flow-control-runs.md`).

The traces showed `busy` answers that took 2 to 3 s, although a validator refuses its newest transfers at once. So they waited on the way or in the client.
"Model" figures are from `cargo test -p morrow-client --test client spreading -- --nocapture`. None of this has run on 150 machines yet.

## Three causes

**Each spread transfer had its own packet and its own search** of 150 validators, and the driver handled one message between two searches. That this made
the answers late is an inference: the simulator charges nothing for a client's CPU time or packets, which is why it showed no drift. Consecutive transfers now go to one
validator. At 20,000/s the model needs 32,000 messages instead of 149,000. Fixed groups of 32 overflowed small lanes (p99 1,390 against 1,230), so a
group is what the average validator accepts in Δ.

**The pacer's limit grew by the clock.** It doubled every Δ after half a second, whether or not an answer could have arrived. With late refusals it overshot, some
validator always looked open, and the client never found the network full. Resends in the model, with 150 lanes at 1.5 times their capacity and refusals that take 290 ms:

| Growth of the limit | Resends per transfer | Sheds |
|---|---|---|
| Linear, then doubling every Δ | 0.34 | Yes |
| Cubic, then only a ceiling | 6.9 | No |
| Cubic, then doubling every Δ from the latest refusal | 4.4 | No |
| **Cubic, then doubling, both by measured round trips** | 0.07 | Yes |

The cubic curve was meant to help, and at first reproduced the collapse of the machines. It met the lane's limit so late that the doubling began before the refusal arrived.
With prompt refusals it cut the `busy` answers of an overload from 41,600 to 6,800. Its cost is that a bank at 4/3 of its own lane's rate has a p99 of 1,340 instead of 1,240 in the model.

**After a stall, the first validator to recover got the whole backlog.** A limit that restarts at 512 and doubles by the clock made the simulated partition worse (a drain of 4.3 s against
3.8), since validators that had refused only once had no limit left. A ceiling of twice the *actual* load per round trip gave 3.2 s, and 355,000 refusals
instead of 740,000. In the model, the refusals of an outage fell from 56,600 to 3,700.
The ceiling at first sent its overflow back to a silent validator, for one more timeout per thousand transfers. Such a resend now waits for the ceiling to rise.

## The rule

A client sheds once its backlog has grown in four consecutive periods while every validator was full. Shed transfers count as growth, which removes the oscillation
for which this rule was once rejected. Only the first receipt of a higher block ends a period.

| Attempt | Result |
|---|---|
| Periods by the clock | The last blocks before a stall supplied four of them, and 1,548 transfers were shed. |
| Counting only the transfers that wait in the client | With refusals that take 1 s, the backlog moves between the client and the network, and never grew four times in a row. |
| Shedding a transfer that a validator still holds | 1,651 were ordered although they had ended as `unknown`. They are now kept. |

Simulated at 300,000/s, shedding starts after about 4 s. From then on 235,000/s are acknowledged at a p99 of 1.4 s.

## Attacks

The author of the rule wrote these, in the model. A third of the validators are hostile.

| Attack | The two earlier rules | Now |
|---|---|---|
| Refusing always, late or in part, dropping, delaying or reconnecting, under a rising load | Nothing shed | Nothing shed |
| Late refusals, to prolong a real overload | Ends within 1 s | Ends within 1 s |
| Withholding receipts, and releasing them during a stall | 2,787 of 12,500 shed | Nothing shed |

By argument only: if most honest validators were suspended, hostile ones could refuse as the only healthy ones. A suspended majority is therefore used before the client counts as blocked.

## Open

- A client whose own link is the bottleneck gets no `busy`, so it does not shed. At 809d822, at 18 times the capacity of a 20 Mbit/s link, under a tenth of the ordered transfers had their receipts in time.
- With hostile validators, the last transfers of a healed partition are slow. At 49 simulated validators the drain took 9.3 s under `withhold-batches` (6.5 before), and 6.2 s under `mixed` (14.6 before).
