# An address that led to the dialer itself got no backoff

A model that tested the [backoff for wrong addresses](record-aims-dialers-at-validator.md) found it by reading. A member's record can name a loopback address, at which every validator then made four handshakes a second with itself.

**Cause.** The check for the own identity came first, and returned another error than the one that starts the backoff.

**Fix.** Both cases now have one error type.

**Test.** `own_address_is_dialed_ever_less_often`.
