# Late receipts hid an overload from the Python client

Suspected by a model that read the client, and shown by another with the real dispatcher in virtual time. It was not run on real validators.
With one censor among four validators and receipts after 2 to 3 s, the oldest transfer had waited 48 s after 50 s, and the honest lanes ran at about a quarter of their capacity.

## Causes

1. Only a timely receipt overtook a transfer. Without one, those at the censor moved at five a second, and filled the send window meanwhile.
2. The censor never refused, so it got all the excess again whenever its suspension ended, or most validators were suspended.
3. Late receipts suspend honest validators too. With a suspended majority, the client never recorded that all were full, and so did not shed.

Each showed only once the previous one was fixed. The longest wait was 23 s after the first fix, and 15 s and growing after the second.

## Fix

As in Rust, a transfer leaves validators that have delivered nothing for two attempt timeouts while others deliver later ones. Such a validator gets one transfer per attempt timeout until it delivers,
or blocks stop. A failed search among suspended validators counts as a full network. The longest wait is 14 s while the censor's first transfers drain, and under 6 s afterwards.

## Cost

An honest validator that was left this way returns only with the receipt of a probe.

## Tests

`test_censor_does_not_hide_an_overload_in_which_every_receipt_is_late` and `test_overload_is_shed_although_late_receipts_suspend_every_validator`.
