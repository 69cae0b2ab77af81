# A short read error at the last holder made a wiped validator give up its history

A model that tested the core found it. Two validators kept every block, and the others had a short retention period. One of the two lost its disk, while reads failed at the other for 20 s. The first then reported itself whole, answered `pruned`, and never asked again before a restart.

**Cause.** A peer refuses an unreadable block as it does a pruned one, and the refusals of all peers were final.

**Fix.** Every 30 s, a validator requests the pruned heights that a peer's inventory lists.

| Other option | Why not |
|---|---|
| The holder names an unreadable block as held | A refusal has one such height, so a damaged block would hide the readable ones below it. |
| Count only the refusals of whole peers | Two wiped validators would wait for each other, and the holder itself soon gives up those blocks and is whole. |
| Count the listed heights as missing again | A false inventory would take every validator with a gap out of service. |

**Cost.** Those blocks count as pruned until each arrives, so the validator is whole meanwhile, and `morrow_peer_pruned_blocks` shows the rest. A false inventory makes a validator with a gap request up to 12 blocks, with the usual backoff.

**Test.** `refused_history_is_fetched_once_a_peer_that_lists_it_can_read_it`, which also checks that false claims change no count.

**It allows no unsafe wipe.** Plain `/safez` counts a peer as a copy by the heights in its inventory, and not because it is whole. In `whole_validator_is_no_copy_of_the_blocks_that_its_peers_have_refused`, the other holders fail it until the blocks have arrived.
