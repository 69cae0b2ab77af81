# A dropped block of an unrecorded fork returns (open)

A model that tested the operator's tools found it. A validator was down while its three peers resumed from undeclared snapshots, which is beyond the
fault bound, and pruned past its height. It started while reads of its segment failed. Once they succeeded, `receipt` acknowledged a lost payment (2 of 2 runs).

It is a regression of [the fix for hidden last copies](read-error-hides-last-copy.md), before which the answer was `unknown`. Without a read error,
the earlier code also acknowledged the payment.

**Cause.** No block records the loss, and the headers that would show the fork are pruned. `find_last_ancestor` therefore accepts the dropped blocks,
as the skip over pruned heights does.

**Remedy.** Declare each rollback. The answer is then `unknown`.

**Options, not built.** Taking back no dropped block without a link would hide last copies again, after faults within the bound.

**Test.** `read_errors::known_issue_dropped_block_of_an_unrecorded_fork_does_not_return`, which is expected to fail.
