# Statements without digests

## Problem

Every validator named every batch to every peer, in about 36 bytes. On machines that was 3.2 MB/s at 150 validators and 13.7 MB/s at 300,
beside 3.4 MB/s of transfers. A digest is there for two reasons: a hostile lane can fork, and it can withhold a batch. Either way, the
receiver must count an honest statement within Δ, or the view timeout and the inclusion rule fail against an honest leader.

## Options

Only the last was built. The other verdicts are arguments.

| Option | Bytes per batch and sender | Verdict |
|---|---|---|
| Bitmaps with one hash, and a fetch of unknown ids | 0.3 | One withheld id makes a whole message unreadable for a round trip. Withholding cannot be proven, so each hostile lane can do that to each leader. |
| The same, with a return to digests after a failure | 0.3, or 36 | An attacker selects the second mode at will. |
| Tags that are long enough to be exact | 10 | A small gain |
| Each reporter adds the id with a small probability | 13 at n = 150 | An available batch has only 42 honest reporters, so the probability cannot be small. |
| A multilinear hash as the tag | 2 | Message lengths reveal collisions, and each is a linear equation in the key. |
| **16-bit keyed tags, and exact echoes that depend on the recipient** | 2.3 | Chosen |

A threshold needs dozens of honest reports, each under another secret key, so a single tag can be weak. The price is a margin of 8 reports:
34 certain holders instead of 42, and 58 reports instead of 50 before a validator skips the signatures. The thresholds of echoes have no
slack, so echoes stay exact. A sender knows from a peer's tag whether that peer has the id, and otherwise includes it.

A false match makes the sender omit an id that the peer lacks. By calculation, 199 forking lanes could spoil 3% of messages that way.
The XOR of the digests corrects one such error, which was cheaper than tags of 32 bits.

## Measurements

Simulated on the uneven reference machines at 20,000/s, seed 1, single runs of 7 to 12 s. Statements are the KB/s that a validator receives,
framing included. Upload is the highest control upload of any validator.

| Run | Statements | Upload | p99, ms | Cores |
|---|---|---|---|---|
| 150, no faults | 1,680 → 336 | 2,406 → 780 | 1,358 → 1,358 | 0.198 → 0.196 |
| 150, 200 ms blocks | 3,918 → 1,194 | 6,487 → 2,992 | 608 → 637 | 0.398 → 0.404 |
| 150, `withhold-votes` | 1,386 → 494 | 3,253 → 2,491 | 946 → 957 | 0.317 → 0.320 |
| 300, no faults, with the first echo rule below | 10,093 → 4,078 | 18,019 → 6,751 | 1,342 → 1,270 | 0.502 → 0.505 |

Other commits lie between the two sides. An earlier baseline had 640 ms with 200 ms blocks, so no latency changed measurably.
The model charges 70 ns for a compact statement, which is an estimate.

I expected a factor of 15, and got 2.5 to 5. Each message still has 160 to 220 bytes of framing, key and bitmaps. An echo leaves after 91
reports, when many tags are still on their way, and those peers get the whole id. Silent peers always do.

| Change, alone | Effect | Kept |
|---|---|---|
| Tags, and echoes at once | 1,680 → 561 KB/s | Yes |
| First echo rule: wait Δ, or until the previews | 561 → 381 KB/s | Replaced |
| Wait for the next block while reports suffice | 381 → 336 KB/s; 1,622 → 1,194 with 200 ms blocks | Yes |
| In the short interval, wait until the previews | 1,386 → 1,022 KB/s at 60,000/s, with the same p99 | Yes |
| Lanes under 8 KB skip the early flush | 271 → 191 batches/s, but the p99.9 rose from 1,406 to 1,920 ms, because a missed tick then delays a whole second's transfers | No |
| One slot a second instead of four | 855 → 772 reports/s, and 0.002 core less | No: flow control reads a late report as a queue |
| Silent peers get live data last | p99 987 → 972 ms. With 800-byte memos, 1,217 → 1,424 and 1,864 → 1,313 in two seeds | Yes, but no gain is shown |

The last row ran with a defect in `withhold-votes`, which sent its heartbeat to one peer once reports were no longer broadcasts.

## What did not improve

- **Messages and CPU time.** Without faults, a validator still gets about 3,000 messages a second: 910 reports, 790 shards of the busiest lanes,
  770 votes and certificates, 270 batches and 250 health messages. Shards and health messages have their own packets, and are the next to cut.
- **Networks of under 48 validators** lost the history of ids, and use 84 bytes instead of 36.
- **600 validators.** A run with digests had not finished 5 s after 38 minutes. With tags, a traced validator's first batch was proposable after 240 ms.
  Untested guesses: the leader's previews, and the short interval, should scale with n.
- **The simulator** takes 1.1 to 2.6 times as long under load, because each peer gets its own message.

A second reading found that a restart withdrew a peer's reports but not its unmatched tags, which later counted as reports.

## Ids that f + 1 peers name

At first, an id became a candidate only through its owner, a proposal or f + 1 echoes. An available batch can have only 42 honest holders, so a validator
that held a fork saw too few echoes if the hostile reporters withheld theirs. The test of that case had passed with whole ids, and was changed to include those echoes.

Reports and echoes now count together toward the f + 1, and the test is back in its first form. One of those senders is honest, so the candidates stay bounded.
The gain is small: hostile reporters can still send only tags, or nothing. Such a batch is then confirmed nowhere, so no cut must include it. The rule helps when
their reports carry whole ids, as those of forks and snapshots do.

## Copies of control messages

One lost segment started 60 s of copies. In one run on machines, a single copy arrived first at the median validator. Copies now stop after 8 s
unless the peer signals such a copy. At the measured 4 retransmissions a second over 300 connections, a link copies for 10% of the time instead of 55%.
That is calculated. A limit on fruitless copies was rejected: at 1% loss it would leave a link unprotected for about a third of the time.

## The exact rules

| Statement | Form | The receiver |
|---|---|---|
| Report | A *tag*: 16 bits of SipHash of the digest, under a secret key of the link | Counts it for each matching batch whose id it has, or later gets, from the owner, a proposal or f + 1 peers |
| Echo, to a peer whose tag matches | One bit. A message has one keyed 128-bit checksum and one XOR of its digests. | Verifies them against its own reports, and corrects one wrong digest. With two, it asks for a snapshot. |
| Echo to any other peer, or the report of a fork | The whole id, 42 bytes | Needs no round trip to learn of a withheld batch |

Echoes are thus exact. A report of a fork counts falsely with probability 2^-16, and more than 8 + n / 200 do with a probability below 2^-96.

While reports alone make batches proposable, an echo waits up to 3Δ, and outside the normal mode only until the previews. Once a batch is ordered, only peers without a matching tag get
its echo. Peers that reported no batch of the latest block get live data last.
