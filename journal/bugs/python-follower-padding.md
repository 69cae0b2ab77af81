# Padded chunks held the Python follower

A model that tested the client libraries and the observer found it in release 0.3.0.

## How it showed

A source padded each chunk to 2 MB. The follower fell 58 s behind and never switched.

## Cause

Only the wait for a message counted as lag. Parsing took 40 ms for each chunk, during which gRPC fetched the next.

## Fix

The lag is all the time from the request for a block to its delivery. A limit on `lane_indexes` would only have moved the padding to another field.

## Cost

A client that verifies more slowly than the live rate changes its source needlessly.

## Test

`test_time_of_verification_counts_against_a_source` in `python/tests/test_follow.py`.
