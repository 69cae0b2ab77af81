# No generation voided the receipts that a recovery of release 0.3.0 had abandoned

A model that tested upgrades found it. After a restore of all validators under 0.3.0, a generation had no `kept_segments`, and `morrow verify` accepted the receipt of a payment that the log lacked.

**Cause.** Blocks list recoveries only from release 0.4.0 on, and the segments came from that list.

**Fix.** A recovery leaves a gap in block time, in which its abandoned blocks lie, and a split of the log at any height excludes no kept block. So the segments are also split at the 64 longest gaps. That is automatic if the lowest stored block precedes 0.4.0, which its proposal's version shows. Otherwise `prepare --exclude-unlisted-recoveries` requests it, also in a later generation.

**Options.** Admins could name the heights, but few would know them exactly, and a wrong one would exclude nothing. Splitting every log was rejected: genesis does not show its release, and members that have lost their timestamps would need `--allow-other-segments` in every recovery. The check for protocol 6 cannot refuse such a log, because each joint restart leaves the same gap.

**A regression.** My first test of the release read the flag for deadlines, which starts with 0.5.0. A model that attacked the fix showed that every log from 0.4.x then got segments, and that members who had pruned block 1 refused them for its view. That bound now has no view.

**Cost.** On such a log, an example ledger without stored block times needs a backup or a replay after a withdrawal. Up to 64 further segments in the genesis file, and a read of all timestamps in `prepare` and `approve`. Approvers of release 0.5.0 refuse such a proposal.

**Online readers.** The segments miss a gap whose timestamps were pruned, and one across which block time did not jump. So below a generation with segments, both clients now [confirm each header](retired-shares-forge-old-receipts.md) by a hash chain or by f + 1 members, which no abandoned block passes. `block_of_a_recovery_that_the_segments_miss_is_refused` tests that in both.

**Open.** An offline verifier still accepts the receipts of such a gap. Without the blocks and their timestamps, the validators store the same as if the abandoned block had been kept, so no document that they sign can tell the two apart. Excluding every height without a timestamp would void the true receipts there for good.
Nothing tells the admins that they need a generation.

**Test.** `generation_excludes_the_blocks_that_an_unlisted_recovery_has_abandoned`. The expected failure `known_issue_generation_excludes_the_blocks_of_an_unlisted_recovery_without_timestamps` shows the gap without timestamps.

## Why the rest has no fix

Before release 0.4.0 a recovery wrote no mark, and kept the key and the signing domain. Let A be a certified block at a height whose blocks and timestamps every member has pruned.

1. A was abandoned by a recovery, and B replaced it.
2. B was abandoned, and A replaced it.

In both, the members store the same kind of later blocks, whose link to that height is a chain of headers that nobody has. A's receipt has the same bytes. So any document that the admins can compute accepts A in both executions, or in neither.
Likewise, a log with such a recovery has the same blocks as one whose validators all restarted after an equally long outage, so no validator can tell the admins that they need a generation.

No fix is left to try. If an archive still has the blocks, members can fill their disks from it first.
