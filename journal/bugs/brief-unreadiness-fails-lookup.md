# A moment of unreadiness failed a gateway's lookup

A model found it when it ran CI on a heavily loaded machine.

## How it showed

One `GET` of an unpaid reference got 503, because fewer than a quorum of members were ready.

## Cause

`wait_until_fresh` asked each member once, and failed as soon as all had answered. Why the members were not counted in that run is not known.

## Fix

It repeats a failed quorum read until its timeout of up to 10 s. A read that a silent node keeps open is not repeated.

## Cost

In a halted network, or with a short node list, the 503 takes that whole timeout.

## Test

`lookup_repeats_a_failed_quorum_read_until_its_timeout` in `crates/morrow/tests/node/gateway/node_lists.rs`.
