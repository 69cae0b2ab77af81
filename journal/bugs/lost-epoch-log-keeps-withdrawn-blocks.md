# Without `epochs.log`, a node kept withdrawn blocks

A model that followed up on leads found it. A generation withdrew a refresh. A validator without `epochs.log`, and an observer with a damaged one, kept the later blocks and served their receipts.

**Cause.** A block counted as abandoned only if a known key of an ended generation verified it, and the withdrawn handover held the only copy of that key.

**Fix.** `LogVerifier::classify_header` has three results. A header that fails is abandoned, unless a missing handover of the current generation could explain it.
Such a header shares the result of the highest lower block with a known key. If that decides nothing, it stays only in a directory whose vote log or handovers show that it has entered the generation.

**Rejected.** Abandoning every header that fails would remove valid blocks from a node that has lost a handover of the current generation.

**Cost.** None.

**Test.** `blocks_of_an_abandoned_key_are_archived_without_its_handover` and `blocks_of_a_later_key_stay_without_its_handover_and_the_vote_log` in `crates/morrow-recovery/tests/stored_blocks.rs`.
