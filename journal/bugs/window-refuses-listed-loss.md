# A listed loss from just after the last kept block could not be repeated

Found by a model that tested the fixes of the state file on real processes.

After a rollback longer than the reference window, the requests of the first five minutes after the last kept block got 409 `outside_window`.

**Cause.** A request can be paid five minutes before its creation time, so those requests may repeat a kept payment that is forgotten.

**Fix.** A loss under the request's tag proves that its sender had found no payment. The request is paid if that sender cannot have forgotten one of its age, and no repayment can be forgotten since. The tables of losses have an index by tag.

**Options.** Exempting every listed reference would pay a forgotten first use again when only the second was lost. A loss that the window has forgotten proves nothing, so its request still conflicts.

**Test.** `listed_loss_from_just_after_the_last_kept_block_can_be_repeated`, and `loss_of_a_later_use_does_not_let_a_forgotten_request_pay_again` for the rejected option.
