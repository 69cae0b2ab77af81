# A batch that an HSM could not sign within the timeout was never paid

Found by a model that tested keys in an HSM on real processes.

## How it showed

At 130 signatures a second, a batch of 10,000 got 504 on every repeat, with nothing in the log. Other payments got 429 meanwhile.

## Cause

Nothing was sent until the whole batch was signed. The timeout dropped the finished signatures, and the abandoned job kept the token busy.

## Fix

An external signer gets groups of eight orders for each of its threads, and each group is sent at once. A cancelled run ends with its group, an expired id is not signed, and only the current group counts as backlog.

## Cost

The token's threads wait for the last signature of each group, unless another request uses them.

## Test

`transfers_are_sent_before_the_whole_batch_is_signed` in `crates/morrow/tests/node/payments/slow_signer.rs`.
