# Validators stored forged blocks below a gap

A model that tested the operator's tools found it on real processes. All validators had pruned heights 1 to 40, whose key was retired, and one hostile member held forged ones. Two wiped validators without a retention period stored them.
They then were the f + 1 holders on which a client relies, and `morrow receipt` acknowledged a transfer that was never paid.

**Cause.** History is fetched downward along the hash chain. Once a quorum lacks the last block of a range, one peer's claim supplies the highest block below that gap, and only its certificate was checked.

**Fix.** If that block's key is retired, f + 1 peers must serve the same header. Until then their answers count as refusals, and the range [counts as pruned](sole-holder-below-gap-fails-safez.md). The blocks below it follow by the hash chain.

| Option | Why not |
|---|---|
| Take no such block | History below a lost block would get no new copies, however many members hold it. |
| Also accept the header of a key link | It is one more source of digests, and helps only if a handover lies below the gap. |

**Cost.** Such history is not replicated while at most f members hold it. The first block below a gap is requested from at least f + 1 peers.

**Limits.** The rule needs the epoch's handover, so it does not apply while a generation awaits its first block. The early blocks that a duplicate window skips to are also taken on their certificates. Neither was run.

**Test.** `block_of_a_retired_key_below_a_gap_needs_f_plus_one_holders`.
