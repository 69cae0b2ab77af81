# Contradictions in the documents about the core and operations

A model that listed the promises of release 0.5.0 found these. Each was compared with the documents of 0.5.1, by reading.

## Weaker than the brief

| Promise | Result |
|---|---|
| Progress beside 49 hostile validators | The [halt](bugs/feigned-restarts-leak-tag-positions.md) is fixed. The missed latencies are known issues, which the guarantees link. |
| Five views | [Certain](bugs/five-views-is-probable.md) up to 378 validators |
| 99 durable copies | A receipt has 101 attestations. No protocol can make the 49 hostile ones true. |
| Saved blocks stay saved | They do within the brief's 49 faults. A generation needs a quorum of admins. |
| Who counts among the 49 | Damaged votes no longer do. The rest are the assumptions, each with its argument. |
| Every invalid share is attributed | [Not beyond the budget](leads-of-consensus.md), which is a known issue |
| Unbiased leaders | The seed is unbiased. The skip list only removes leaders whose turn has failed. |
| Every attack replays | The halt now does. The simulator still has no ceremony, relays or TCP, and its page says so. |
| 2f + 1 votes, and one-second blocks | Unchanged: two sets of 99 among 150 can share only hostile members, and short intervals only lower the latency. |

## Between documents

| Subject | Resolution |
|---|---|
| Early pruning | At most 150 s, everywhere. "Nothing early" was untrue, because block time follows small steps. |
| `--recover` on over f validators | The prohibition now excepts a disaster recovery. |
| The smaller quorum | Its table has the 51 honest copies. |
| How many can lose their state | n - quorum, where the number is a threshold. Summaries keep f, its default. |
| Load balancers | They use gRPC health, which ignores an unconfirmed clock step. |
| Overload and catch-up | The promises stay. The slow links and processors that break them are known issues. |
| What a vote waits for | No bulk data. It shares the control connection with a proposal. |
| The cost of a hostile turn | The table holds at the default timeouts, and says so. |
| A failed change | It stops no payment before its handover. An upgrade needs a working binary afterwards. |
| A joint restart, and old validators | Both sentences name their conditions. |
| Conversion of the data directory | A start converts it, but rewrites no block. |
| Local users | The claim excepts the gaps on its page. |
| Exhaustion | The limits protect memory and descriptors. A full link or disk has its own entry. |
| Wrong clocks and f | They count for progress and for the time of expiry, and never for the order. |
| 385 or 358 GB a day | The larger figure has the indexes. |
| 5 or 10 s to find a truncated file | No contradiction: one is the first pass after a start, and the other the period. |
