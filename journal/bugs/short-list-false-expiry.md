# A short node list gave a false `expired` after growth

A model that tested the client libraries and the observer found it in release 0.3.0.

## How it showed

Four members grew to seven. A client listed only members 0 and 1, which were hostile and reported epoch 0. Both clients called a paid transfer expired.

## Cause

Without a recent header, two thirds of the listed nodes decided the epoch. Those were the claimants.

## Fix

`StatusQuorum` needs fresh, signed, ready statuses from a quorum of the members of the latest verified epoch. The limits on a change put a correct member of the next epoch into each such quorum. The length of the list can only add to that requirement.

- Readiness is needed, because an honest member that was cut off before the handover reports the old epoch for ever.
- The proof starts after the claims have arrived. The earlier cache of 5 s kept the old threshold in use after a handover.
- It runs only once f + 1 claims exist. Proving each claim would let one liar trigger calls to every node, and would hold up its stream.
- Always demanding a quorum of the list was rejected: a list of four members and three future joiners could confirm nothing. More than a third suffices once the rest have had 5 s.

Two cases remain. A member that is cut off stays ready for two block intervals plus 30Δ, and can complete an old quorum in that time if [more than f](stale-not-found-at-handover.md) of that epoch have turned hostile. And a hostile quorum of an epoch that is several changes old can deceive a client with an outdated list that reaches nobody else. No rule can prevent that: such a client receives exactly the messages of a network that never changed, in which it must believe them.

The first case is narrowed. The proof used to end with the first quorum, although a slightly slower listed member knew the handover. It now waits up to 3Δ for every node that is usually prompt,
which a hostile node can add to each proof. `slower_member_reveals_the_handover_that_a_quorum_hides` tests that in both clients.

No rule in the client closes it. Demanding the claims of a whole quorum would include an honest member's. But the hostile and cut-off members here are a quorum of the old epoch, so with the shares that
they kept they can [extend that epoch](departed-members-fork.md). The cut-off member then stays ready, and itself signs that a transfer of the next epoch has expired. Every message that the client gets also
occurs in a network that never changed and whose other members are down, where it has to accept them.

## Cost

`expired` and listings need n - f listed, ready members instead of f + 1 listed ones, so a halted network gives `unknown`. Each confirmation adds a status call to every node, at most ten times a second for each client.

## Test

`claims_under_an_earlier_epoch_do_not_confirm_an_expiry` and `hostile_quorum_of_an_old_epoch_does_not_outvote_a_complete_list` in `crates/morrow-client/tests/client/membership.rs`, and `test_claimants_cannot_hide_the_current_epoch` in Python. `known_issue_list_of_only_a_hostile_old_quorum_confirms_no_expiry` shows the outdated list.
