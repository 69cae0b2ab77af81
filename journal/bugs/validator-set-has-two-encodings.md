# A set of validators had several encodings

Found by a model that tested the peer messages with the fuzz target `message`. No release had this bug, and no effect on a validator is known.

## Cause

The decoder accepted empty words at the end of a set, which the encoder omits.

## Fix

The decoder refuses them, at no cost.

## Test

`validator_set_has_one_encoding` in `morrow-types`.
