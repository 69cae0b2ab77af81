# After a generation, `archive verify` accepted a damaged handover

A model that tested the operator's tools found it. One flipped bit in a handover passed `verify`, and an import of that file then waited for the handover for ever.

**Cause.** An invalid handover is excused after a generation, which may have withdrawn it. It still counted as present.

**Fix.** Only a handover that verifies counts as present.

**Test.** `handover_that_does_not_verify_counts_as_missing`.
