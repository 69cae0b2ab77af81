# Five views were only probable

A model that compared the documents with the promises found it. A guarded view's committee had at most 18 members, so above 54 validators all could be hostile: with probability 1.4e-10 at 150.

**Fix.** `init`, `devnet` and `dkg roster` write `guard_committee_size` 62, which gives f + 1 members up to 378 validators. `reconfigure propose --guard-committee-size 62` does that for an existing network. Release 0.5.0 accepts the value and computes the same committee.

**Options.** Ignoring the parameter would make validators of two releases disagree about the ranks. A committee above 127 needs a wider rank, and so another protocol. The simulator keeps 8 as its default, because the parameter enters the network id and so every recorded seed's leaders; `--committee-size 62` selects the new value.

**Cost.** A guarded view ends at its first honest member, so the further ranks cost nothing unless they are needed. Hostile validators can make a validator hold votes for 100 ranks instead of 36. These are single simulated runs of 150 validators, with different leaders for each size. None had a violation.

| Scenario | p99 with 18 members, ms | With 50 | Guarded views | Median cores |
|---|---|---|---|---|
| `honest` | 1,274 | 1,282 | 0, 0 | 0.05, 0.05 |
| `flood-votes` | 1,101 | 1,176 | 0, 0 | 0.15, 0.17 |
| `split-vote` | 2,072 | 2,326 | 2, 10 | 0.12, 0.11 |
| `split-vote-guard` | 2,096 | 2,194 | 2, 11 | 0.11, 0.11 |

**What remains.** The count of views restarts at a handover, and above 378 validators the probability is below 1e-60 instead of 0.

**Tests.** `committee_of_a_new_network_has_an_honest_member` and `new_network_has_the_largest_guard_committee_and_a_change_sets_it`.
