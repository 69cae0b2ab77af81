# Padded chunks made a follower hold gigabytes

A model that tested the client libraries and the observer found it in release 0.3.0.

## How it showed

A source sent one transfer in each chunk, padded to 2 MB with an unknown field. The observer passed 1 GiB within seconds.

## Cause

Decoding does not copy, so each retained transfer was a slice that kept its whole message allocated. The limit counted only the slice. Receipts had the same flaw.

## Fix

The conversions of chunks and receipts copy their transfers. Refusing unknown fields would break later additions to the schema, and a repeated known field pads just as well. `GetMembershipResponse` also got the limit on entries that the other lists have.

## Cost

One more copy of each followed byte, which was not measured.

## Test

`decoded_values_release_their_message` in `crates/morrow-client/tests/client/malformed_responses.rs`.
