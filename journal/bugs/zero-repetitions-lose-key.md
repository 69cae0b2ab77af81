# A verifiable encryption with r = 0 verified, and did not decrypt

A model that tested the [fix for skipped members](skipped-members-lose-key.md) found it on real processes, before the release.
A dealer damaged the skipped member's HPKE ciphertext, and used `r = 0` in every repetition. Nobody accused it, and the group key was lost once it left.

## Cause

The proof assumes that a repetition which can be opened would also decrypt. The verifier accepted the scalar 0, but the recipient's decoder refuses the identity point.

## Fix

The verifier refuses `r = 0`, and decodes each hidden point as the recipient does. Letting the recipient accept the identity would also work, but that share would be public.

## Cost

32 more decoded points per verified share.

## Test

`repetitions_with_a_zero_secret_do_not_verify`.
