# Wipes and changes removed the last holders of the sender index

A model that tested storage found both. Three wipes by the documented steps, or three replacements of a member, left one holder of the index of pruned blocks. No new key could pay again.

**Cause.** A validator passed `/safez` while it still fetched the index. Only the next wipe's plain `/safez` counted holders, and a member with a longer retention period cannot use that. A change counted none.

**Fix.** Both forms of `/safez` fail while f + 1 peers claim a part of the index that the validator lacks. `reconfigure propose` refuses a change after which at most f members hold the
index that f + 1 hold now, unless a member still has those blocks. That also covers a large growth, which raises f.

**Options.** Making the index a condition of preparation would let f hostile members, with one honest holder, veto their own removal by claiming heights that they never serve.
Counting a fetching validator as out of service would fail its peers' signals too, although ordering does not need the index.

That first check had four holes:

| Hole | Fix |
|---|---|
| Holders were wiped after `propose`. The flag that the removal of a dead member needs there also turned this check off. | The first `submit` repeats the check, and has its own flag. |
| Holders were wiped after `submit`. | Plain `/safez` needs more holders among the next members than the next f. |
| With one of two holders down, the index counted as lost, and `propose` let the other one leave. That was shown on real processes. | The check assumes the worst about members that do not answer. |
| It saw only the range above each member's highest gap. | The status has all ranges, in `indexed_heights`. |

**Cost.** Maintenance waits for the transfer. The check believes what members claim. At first it also [refused a change through one `--node`](submit-through-one-node-is-refused.md).
A disk that fails after `submit` still counts toward f.

**Tests.** Ceremony `change_must_leave_enough_holders_of_the_sender_index`, `member_that_is_down_may_hold_the_sender_index` and `heights_below_a_gap_need_holders_too`;
core `wipe_leaves_enough_holders_of_the_index_for_a_pending_change`, and the check of `lacks_sender_index` in `wipe_ignores_the_start_of_an_incomplete_index_that_no_peer_can_fetch`;
morrow `change_is_refused_if_index_holders_are_wiped_after_its_proposal` and `validator_is_unsafe_to_restart_until_it_has_fetched_the_sender_index`.
