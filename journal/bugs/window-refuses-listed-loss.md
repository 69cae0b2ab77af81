# A listed loss from just after the last kept block cannot be repeated

Found by a model that tested the fixes of the state file on real processes.

**It is open.** After a rollback longer than the reference window, the requests of the first five minutes after the last kept block get 409 `outside_window`.

**Cause.** A request can be paid five minutes before its creation time, so those requests may repeat a kept payment that is forgotten.

**Not tried yet.** A listed loss proves that its request has no kept payment, so it could be exempt. For a forgotten loss no state file can decide. The manual gives the remedy for both.

**Test.** The expected failure `known_issue_listed_loss_from_just_after_the_last_kept_block_can_be_repeated`.
