# With `created_at`, a reference that differed only in its spelling could not be paid

Found by a model that tested release 0.5.0 on real processes. **It is partly fixed.**

## How it showed

`0042` after `42`, with other amounts, got 409 `other_spelling`, although the manual says that references are compared exactly.

## Cause

A second spelling has its own id only while the first is remembered. A copy that has forgotten the first would sign the shared id, so every request with a creation time was refused.

## Fix

A copy that has forgotten a payment refuses each request that was created up to five minutes after it. Such a request is therefore safe, and is now paid.

## What remains

A later request still conflicts, and the manual says so. A gateway without a window cannot know that no other copy has one, and allowing it could pay twice. Master keys and tokens have exact ids, and are not affected.

A second attempt found no safe id for it. A copy that has forgotten the first spelling must sign the shared id, and a request without a creation time must sign the spelling's own, as release 0.5.0 does.
Either choice therefore races with one of them, and turns a conflict into a double payment. Trusting the state file's own window fails while two gateways change theirs. Without a window, a request that omits `created_at` is paid.
No fix is left to try while a copy of release 0.5.0 can run.

## Test

`request_can_be_another_spelling_only_while_every_copy_remembers_the_first`, and the simulation with spellings and windows. The expected failure `known_issue_later_request_can_be_another_spelling_of_a_paid_reference` shows what stays open.
