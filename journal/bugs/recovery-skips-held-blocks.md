# A wiped validator gave up blocks that a peer held

**Found by** a model that tested storage, retention and clocks on release 0.3.0.

**Symptom.** The only other validator with old blocks had two damaged index sectors. The wiped one reported 192 blocks as pruned by every peer, although 160 were intact there.

**Cause.** A missing range was abandoned once both of its ends were refused, on the assumption that a store lacks only a prefix.

**Fix.** `BlockUnavailable` names the highest block, up to the requested one, that its sender holds. That block is fetched next, and splits the range.
A range is abandoned only if every peer refused its last block in one round, and named no block in it. A peer whose read fails without damage names the requested block itself, and so excludes nothing.

| Option | Why not |
|---|---|
| Probe a midpoint | It misses short ranges. |
| Ask for every height | It takes n requests for each pruned block. |
| Follow only the highest named block | A liar names the next lower height every time, and keeps a joiner unprepared for millions of rounds. |

Claims are therefore kept for each peer. One that has failed to supply a named block no longer delays a joiner, but it still prevents the range from counting as pruned.

Two more faults of the fetch list were found by reading, and fixed with it. Refused ranges could fill the list, so that lower ones were never requested: the entries with the fewest failures now come first.
And expiry removed damaged blocks with unexpired early ids, which storage keeps past the retention period.

**Cost.** A refusal is 8 bytes longer. A range at the bottom of a gap is fetched only after one round of refusals, as before.

**Tests.** Core `blocks_between_the_gaps_of_one_peer_are_fetched`, `refused_ranges_do_not_keep_lower_ones_from_being_fetched` and `expiry_keeps_pinned_blocks_in_the_fetch_list`.
