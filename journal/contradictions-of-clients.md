# Contradictions in the clients' documents

A model listed them from release 0.5.0. Each was compared with the code and the pages of 0.5.1.

| Subject | What holds | Result |
|---|---|---|
| Copies behind a receipt | A quorum attests, and f of it can lie, so 52 honest copies | Unchanged. [More is impossible](bugs/documents-contradict.md). |
| Finality | Only a quorum of admins can withdraw a block, which the README lists as a risk. | Unchanged. The alternative after more than f lost disks is a permanent halt. |
| Progress under attack | [The halt of 48 s](bugs/feigned-restarts-leak-tag-positions.md) is fixed, and five views are certain in a new network. | Already corrected. The p99 of 4.7 to 7.1 s stays a known issue. |
| What counts toward f | Snapshots, wrong clocks and departed members cannot be recognized. | Unchanged. The guarantees give each argument. |
| 20,000 transfers a second | The gateway and the sink were measured above it. Python's short run reaches 8,500. | Unchanged. The performance page states that miss. |
| "Final and durable" without a generation | True within a generation | The proto, the help of `verify` and the guarantees now say so, and that a retry needs a retained block. |
| Paying again after a generation | On real processes, a kept id got its receipt, and a withdrawn one `expired`. | Both pages say: submit the same id, and use a new one only after `expired`. |
| A client's clock | `generate_id` corrects any lag. An id 45 s ahead got `busy`, and was ordered 16 s later. | The security page drops the limit on the lag for `generate_id`. The guide names the limit ahead. |
| The window of an id | An early id can be ordered while block time lags. | The guide says so. |
| Block time | 30 s early or 2 s late, with at most f wrong clocks | The ledger guide keeps the bound, and names its condition. |
| When a follower fails | Both clients fail at once if all refuse, and after the timeout if f + 1 have pruned. | Both guides, the help and the docstring agree. |
| Who can say `expired` | f + 1 signatures, and a ready quorum of that epoch | The proto and the guarantees now have the stronger rule. |
| The wait for current keys | 5 s, or three delay bounds once two thirds of the list are ready | The guarantees now assume only that. |
| "No wrong answer is known" | Its page no longer exists. | The README lists the wrong answers, and the tests of assumptions. |
