# Wipes and changes removed the last holders of the sender index

A model that tested storage found both. Three wipes by the documented steps, or three replacements of a member, left one holder of the index of pruned blocks. No new key could pay again.

**Cause.** A validator passed `/safez` while it still fetched the index. Only the next wipe's plain `/safez` counted holders, and a member with a longer retention period cannot use that. A change counted none.

**Fix.** Both forms of `/safez` fail while f + 1 peers claim a part of the index that the validator lacks. `reconfigure propose` refuses a change after which at most f members hold the
index that f + 1 hold now, unless a member still has those blocks. That also covers a large growth, which raises f.

**Options.** Making the index a condition of preparation would let f hostile members, with one honest holder, veto their own removal by claiming heights that they never serve.
Counting a fetching validator as out of service would fail its peers' signals too, although ordering does not need the index.

**Cost.** Maintenance waits for the transfer. The status has the new field `first_indexed_height`. The check does not see a wipe between `propose` and the handover, and believes what members claim.

**Tests.** `change_must_leave_enough_holders_of_the_sender_index`, and the check of `lacks_sender_index` in `wipe_ignores_the_start_of_an_incomplete_index_that_no_peer_can_fetch`.
The expected failure `known_issue_change_is_refused_if_index_holders_are_wiped_after_its_proposal` deletes the sender files of three members between `propose` and `submit`. No test covers a wipe after `submit`.
