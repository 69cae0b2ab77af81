# Review of the lanes and the leader rules

A model that did not write the design read the lanes, consensus, the policy and most of the log, compared them with
`docs/internals/lanes.md` and `docs/internals/protocol.md`, and scripted attacks with at most f hostile validators. This is a model's review, not an audit.
It did not cover storage, the transport, the tally or the restart protocol.

    cargo test -p morrow-core --test scripted -- lane_budgets leader_attacks

## What broke

Each test failed before its fix.

| Rule | Attack | Result | Fix |
|---|---|---|---|
| Invariant 2 | Make 40 empty batches available at one validator, then send shards that claim 1 MiB for each. | 42 MB admitted, with a limit of 2.1 MB | An owner's copy is always charged to the window. A refused batch is fetched. |
| Invariant 2 | Earn a wide window, then send one empty batch every 20 s. Each slot inherited the window of the previous one. | 8.2 MB of unavailable batches admitted 80 s later, with a limit of 2.1 MB | A slot records only the earned window. |
| Invariant 3 | 49 of 150 validators repeat `GetBatch`. Each requester had the weight of 3.75 lanes. | A lane with its share of 20,000 transfers/s sent 377 of 650 transfers. | Lanes and answers each get half of a contended upload. |
| Inclusion | Propose early with an unavailable tip, and release the tip after the tick. | The omission counted as of the proposal's arrival, and the cut got 6 of 6 votes. | The age is measured at the vote. |
| Skip list | Stay silent to one validator, which then votes nullify on entry. Add f nullify votes 2Δ after the tick. | The leader was excused. | The excuse ends Δ after the block is due. |
| Skip list | Stay silent as a committee member on a fast network. | The next rank finalized before the member's deadline. | A closure that took 2Δ lists the member. |
| Skip list | End the guard with a withheld finalization, just before a later rank's block is notarized. The test supplies the certificates directly. | The listing of rank 0 ended. | A closure of rank 0 keeps the listing. |

Dividing each requester's weight by n would have been a smaller fix for the third attack. It was not built, because
hostile lanes would then starve honest fetches.

## What held

Only the first of these is a test. The others are arguments from reading.

- **A forged parent.** Validators report a batch whose parent's index they have ordered, whatever its digest. A validator that is one block
  behind concludes that the parent is available, and fetches it without a signature check. No block orders it, because an honest
  validator reported the child only after a finalized block had passed that index.
- **Different blocks.** The expansion of a cut depends on the finalized chain and on digests alone. A voter's coverage can be ahead of
  a proposal's parent only in a view that is already decided.
- **Blaming an honest owner.** A decoded set of shards includes an honest forwarder's, which fixes the batch id, the root and the length.
- **Evicting honest statements.** The limit is per sender. A sender that feigns a restart withdraws only its own statements, and the honest echoes are a quorum.
- **Choosing leaders.** The election uses the seed alone, and nullify and notarize votes give the same seed.
- **Panics, recursion and timers.** Lane indexes from peers are checked before use, recursion follows held batches only, and no timer was found that spins or is never set.

## What remains

These are from reading, and have no test.

- A leader can still have its view nullified within Δ of the due time without being listed. If it proposes just before the tick, it can
  learn the view's seed first, and so discard a lane order that it dislikes.
- At light load every lane first flushes 2.2Δ before the tick, which is less than the inclusion age. A cut that arrives at the tick may therefore be empty.
- Lanes that have earned wide windows can fill one receiver's pool with unavailable batches for a lease. An honest owner does not see that,
  so the receiver can refuse what the owner sends beyond its guaranteed share.
- A finalization that reaches one validator early ends its guard, and it votes nullify if rank 0 is listed. With f finalize votes withheld, an honest
  member of that committee is listed unless the next view finalizes before its deadline.
- If real delays exceed Δ / 2, a view that most validators skip can take over Δ to be nullified. The others then list its leader again, which prolongs the listing.

## The replaced tests

| Test | Judgement |
|---|---|
| `wiped_or_restored_validator_misses_blocks_until_all_are_synced` | Weaker: the missing count is now at least 1 for a lease after a wipe, so its main assertion could not fail there. A new test repeats the check after the lease. |
| `history_that_every_peer_has_pruned_does_not_count_as_missing` | Weaker by 60 s. It checks the counts at the old time again. |
| `owner_moves_its_lane_once_the_forks_that_fill_every_window_expire` | It has the same 60 s limit, but the lane now waits for the lease. |
| `heavy_load_saves_echoes_and_signature_checks` | The division of signature checks is deleted. The new test covers only the f + 1 rule. |
| `withheld_batch_is_fetched_from_those_who_report_it` | It has 5 holders instead of 3, as the new availability threshold requires. |
| The simulator's honest-leader check | It now excuses a leader that was listed while the network was unstable or lossy, which the skip list requires. |
| The other ports | As strict, with the new constants. |

A test that rotating lanes never turn on the short interval was wrong, because any prompt check for omitted batches can be forced at f validators.
Its replacement compares 420 receipts with an unattacked run, and no percentile may be higher. Both runs have a median of 639 ms and a
maximum of 1,089 ms. The attack adds 4 blocks in 23 s, and the mode ends after it.
