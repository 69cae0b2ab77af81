# Rejected payments are sent again

Found by a model that tested deadlines on four real validators.

**Symptom.** Two validators were paused for 3 s, and a gateway rejected 20,000 payments. In the next 26 s, the validators answered `busy` 405,000 times. New payments were not delayed at that size.

**Cause.** The gateway decides a rejection from the log, and cannot cancel the client's submission. A validator's `past_deadline` is no proof, so the client retries until its timeout.
A validator refuses the transfer only when it builds the block, so each copy is verified and broadcast first.

**Options.** The gateway could cancel the submission. Ending it at the first refusal would let one hostile validator withhold the receipt of a transfer that was ordered in time.

**Later.** After a repeated `past_deadline` that their own clock confirms, both clients wait 30 s. The test is `test_rejected_payments_are_not_sent_again`.
