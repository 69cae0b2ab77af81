# A file with a conflict was partly paid

## How it showed

A model that tested payments and the gateway found it. With f + 1 listed validators, a row that conflicted with an attempt was `unknown`, and the
other rows were paid.

## Cause

Such a conflict is confirmed by a quorum read, because another copy may just have paid these contents. Its failure replaced the refusal, and only a
refusal stops a file.

## Fix

In the check before sending, that failure is a refusal of its own, which says that the attempt has no result yet.

## Options

The gateway keeps 504 there. A hub may answer 409 with a new reference, which pays twice if the other gateway has paid.

## Test

`conflict_with_an_attempt_refuses_the_file_without_a_quorum_of_nodes`. It fails against the binary of release 0.3.0.
