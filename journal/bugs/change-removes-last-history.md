# A change removed the only member with old blocks

**Found by** a model that tested consensus, recovery and catch-up on release 0.3.0.

**Symptom.** Four of five members pruned, and a change removed the fifth. No member then had the receipt of an old payment. The departed member's disk still did.

**Cause.** A next member is prepared with the blocks of its own retention period, and nothing compared that with what the departing members stored.

**Fix.** `reconfigure propose` asks every validator for its first height. It refuses if a removed member's is lower than all next members', by more than one pruning interval or down to height 1.
It also refuses if a removed validator does not answer, unless a next member stores height 1.
`rehearse` passes the flag itself if the removed validator's configuration has no longer retention period than a next member's.
`--allow-history-loss` proceeds, such as after that member has exported an archive.

| Option | Why not |
|---|---|
| Validators delay the handover | A hostile member could claim old blocks, and so veto its own removal. |
| Next members fetch those blocks | Their retention would delete them at once. |

**Cost and limits.** A hostile member can force the use of the flag. A network in which everyone prunes needs it to remove any member that does not answer. Gaps above a first height are not checked. The change itself deletes no block in any case.

**Test.** Morrow `change_that_removes_the_only_member_with_old_blocks_is_refused`.
