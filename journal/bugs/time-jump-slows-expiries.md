# After a jump of block time, a client confirmed five expiries a second

Found by the simulator on 0.4.0: `chaos`, seed 572215444, 7 validators, as `payments-not-resumed`. It also fails with a jump of five hours, so a limit on jumps would only have hidden it.

## Cause

A silent validator held a backlog that had expired by block time, but not by the client's clock. No receipt showed that resends helped, so each took a token of the budget for speculative resends, which gains five a second.

Two wrong guesses came first: the pacer's memory of a refusal, which ends after 10 s, and the limit to probes, whose removal changed nothing.

## Fix

The confirmed expiry of a resent transfer adds two tokens, as the receipt of one that was already ordered does. It takes f + 1 claims, so hostile validators cannot earn them alone.

## Test

`backlog_of_a_silent_validator_ends_promptly_after_a_jump_of_block_time`.
