# `submit` took twice its timeout

## How it showed

A model that tested the clients and connectors found it. With `--timeout 20`, and two of four validators back after 16 s, `unknown` came after 36 s.

## Cause

Reading the log and paying each had the whole timeout.

## Fix

The longest stall while the log is read counts toward the timeout of the first payments. Counting all of that time would fail every command after a long catch-up.
For a single payment, [a later fix](slow-log-read-exceeds-timeout.md) does count all of it.

## Cost

None.

## Test

`wait_for_the_log_counts_toward_the_timeout` in `morrow`.
