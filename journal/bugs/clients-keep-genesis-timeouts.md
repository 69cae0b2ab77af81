# Clients kept the timeouts of genesis

A model that followed other models' leads found it in release 0.3.0.

## How it showed

After a change to 30 s blocks and Δ = 5 s, `bench load` suspended honest validators, resent most transfers several times, and reported thousands of ordered ones as `unknown`.

## Cause

Every timeout was derived once, from genesis.

## Fix

Timeouts follow the latest verified configuration. The Rust submitter fetches the handover when a heartbeat names a later epoch, and followers do when a block does. Python has no heartbeats, so it looks for one when a receipt names a later epoch or a call is overdue, at most every 10 s. A timeout that the application has set stays.

## Cost

While calls are overdue, a Python client asks every node for its status every 10 s.

## Test

`submitter_adopts_the_timing_of_a_later_epoch` in `crates/morrow-client/tests/client/membership.rs`, and `test_timeouts_follow_the_latest_epoch` in Python.
