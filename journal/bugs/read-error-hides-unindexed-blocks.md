# Unreadable blocks after the last manifest do not return by themselves

A model found it by reading the code, while it fixed [a related bug](read-error-hides-last-copy.md). It was shown only on the simulated disk.

**Cause.** Up to 256 blocks, or 64 MiB, follow the last manifest and have no index entry. If a start cannot read their frames, its manifest moves on to a new
segment. The periodic check finds blocks only through the index. The blocks are fetched from peers, so this matters only if every peer has pruned them.
A model that tested the related fix saw indexed blocks below a gap stay hidden too, if the manifest is unreadable at the same start.

**Remedy.** The start logs the segment as damaged, and its bytes stay until retention deletes it. Stop the validator and delete `manifest`,
unless that would [restore abandoned blocks](manifest-rebuild-restores-abandoned-blocks.md).

**Options, not built.** The manifest could list the offset, and the check could replay from there. It would read a segment with real damage again
every 10 s, and could overwrite the index entries of a later branch. That was too risky without time for a review.

**Test.** `read_errors::known_issue_unreadable_block_after_the_manifest_returns`, which is expected to fail.

**Later.** [Generations](../generations.md) removed the cause, and replaced the tests named here.
