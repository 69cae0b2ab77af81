# An exit just after a payment blocked an idle key

Found by a model that tested a bank's daily use. Release 0.3.0 has it too.
A gateway got SIGTERM after its last answer, or `submit` paid and then failed to print. After a retention period, the key needed an archive or `--skip-pruned`.

## Cause

A receipt usually arrives before the state file has read its block. Only a successful `submit` waited for that.

## Fix

`submit` also waits after a failure, and a stopping gateway waits for up to 3 s. Each logs a warning if the block is still unread.

## Cost

Those waits. After SIGKILL, the next start or a `reconcile` must still read the block within the retention period.

## Test

`key_pays_after_the_block_of_a_payment_just_before_an_exit_is_pruned`.
