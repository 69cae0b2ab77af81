# A member that missed two removals keeps its share

Release 0.5.0 fixed it, because [one notice is now enough](offline-member-keeps-share.md#one-notice-is-enough-since-release-050). A model that tested the fixes of recovery found it.

## How it showed

Member 0 of four was down while it was replaced. Member 1 was then replaced and stopped. Member 0 started while every current member ran, and still had its share 50 s later, with `morrow_retired_keys` at 1.
That happened in 3 of 3 runs. One replacement has the same effect while one of the three former peers is down. Release 0.3.0, which has no departure notices, keeps the share too.

## Cause

It is the cost of [requiring 2f + 1 notices](offline-member-keeps-share.md#notices-of-an-abandoned-branch). They must come from members of the last epoch that the validator knows, and only two of those remain.
With f + 1 notices it erased the share, in 2 of 2 runs.

## Options

Only the first was built.

| Option | Why not |
|---|---|
| Accept f + 1 notices | f hostile members and one that missed a recovery can all send an abandoned removal, and so destroy a current share. |
| Count the members that the notice lists | An abandoned handover chooses its own witnesses: its joiners took no part in the recovery, and need never hear of it. |
| Erase after a timeout without a contradiction | A partition from the current members looks the same. |

Two notices and a silent third peer are also what the validator sees if one sender is hostile, the other missed a recovery, and the removal is abandoned. So no rule on these messages is right in both cases.

## Cost

A retired share stays until its operator deletes the key directory, which the metric and the log ask for. It helps a thief only together with enough shares of the same sharing to make a quorum.

## Test

`member_that_missed_two_removals_erases_its_share` was expected to fail before that.
