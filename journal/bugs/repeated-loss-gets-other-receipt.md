# A lost payment got the receipt of another use of its reference

Found by a model that tested the fixes of the state file on real processes. **One narrow case is open.**

A generation withdrew two uses of one reference. The first repeat was paid, and the second got its receipt and left the list of losses.

**Cause.** A [fix](window-refuses-lost-payment.md) had stopped the window during a generation's gap, so all creation times in the gap compared as equal.
The first fix stored the creation time in the row. That left every other copy, which knows the payment only from the log, and took its block's time for the request's.
The simulation skipped exactly these lookups.

## Fix

- A row that the file has sent keeps its request's creation time, and a request more than a window from that conflicts.
- A row from the log answers no request that was created over five minutes after its block, because no such request can have been paid by it. The limit was a whole window, so with `24h` a daily order got yesterday's receipt if that payment was at all late.
- If a generation's last kept block is about a window before a payment, two uses can have been waiting. A request from before the generation then needs the row's exact creation time.
- A window of at least four times a slot and five minutes sends nothing in that last part. A payment's block is then over five minutes before the next use can be created.
- The list of losses has each use, and drops one only if the repayment cannot be another.

The simulation checks those lookups again, and has a second workload with many reused references and long rollbacks. It failed at seed 27 without the fix.
It then found two faults of the list: a loss was attributed to a generation that had not withdrawn it, and an old use's receipt removed the next use's attempt. Both workloads pass 10,000 seeds.

## What remains

A request is paid after a generation, or almost a window late if that is at most 42 minutes. An equal request with the same reference is created before that block or within five minutes after it, and goes to another state file. It gets the late payment's receipt.
No rule of that state file can close it. Let a block at time T have the payment, and let the file get an equal request that was created just before T.
In one execution that request made the payment through another gateway, and its repeat must get the receipt. In the other, a request from a window earlier made it.
A transfer has no trace of its creation time, so the log and the file are equal in both, and so is the answer. A fix must therefore add to the log, or never pay late:

| Option (reasoned, not built) | Verdict |
|---|---|
| The creation time in the memo or the deadline | Receivers would get another memo than the payer gave, a full memo has no room, and a request's own deadline has the field. |
| The creation time in the signature's nonce | Release 0.5.0 would take it for another spelling, and pay again. A token has no such nonce. |
| Another tag for a late payment | Two copies would sign two ids for a retry with a new time. |
| Send nothing in the last slot and five minutes of the window | **Built for long windows.** It leaves nothing of a window of ten minutes, and in wall time would forbid the repeats after a generation. |
| Before a late payment, order a transfer of 0 `XXX` that names its creation time | It is incomplete. A copy that has not read it yet signs the same bytes for the next use, and the network acknowledges both with one receipt. To exclude that, every payment with a window would need a marker, or a wait for the log after its receipt. |

## Cost

A retry with a new creation time conflicts after five minutes. On another copy, so does a request from before a generation, or from its first ten minutes, if the outage lasted about a window.
A second lost use needs another reference. A long window refuses an unpaid request in its last 10.5 minutes.

## Test

`late_repayment_does_not_answer_the_next_use_of_its_reference`, `late_payment_from_the_log_answers_no_request_that_was_created_after_it`, `long_window_pays_no_request_so_late_that_the_next_use_gets_its_receipt`, `each_lost_use_of_a_reference_is_listed` and `no_schedule_confuses_the_uses_of_a_reference`.
The expected failure `known_issue_late_payment_from_the_log_does_not_answer_the_next_use_of_its_reference` shows what stays open.
