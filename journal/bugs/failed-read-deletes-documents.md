# A failed read of a proposal deleted its approvals

**Found by** a model that read release 0.5.0.

**Symptom.** An approval that no peer had fetched was lost at a start.

**Cause.** The start skipped the unread file, and deleted the documents that depended on it.

**Fix.** It logs the failure, and then deletes only files that do not parse.

**Test.** `start_that_cannot_read_a_proposal_keeps_its_approvals`.
