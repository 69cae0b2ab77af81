# Compressed answers cost the Python client hundreds of megabytes

A model that tested the clients and connectors found it in release 0.3.0.

## How it showed

A validator answered each submission with `busy` and 2 MB of compressed padding. The client peaked at 733 MiB instead of 83.

## Cause

Each of up to 4,096 queued answers could have 2 MiB.

## Fix

The channel for results and statuses accepts 16 KiB after decompression. Handovers and blocks use channels of their own.

## Cost

None. The largest receipt has under 6 KiB.

## Test

`test_oversized_response_is_refused` in `python/tests/test_submit.py`.
