# Abandoned batches blocked the gateway

## How it showed

A model that tested payments and the gateway found it. After 25 s of batches whose clients disconnected, single payments got 504 for minutes.

## Cause

A disconnect freed the permits, but the job stayed queued with its orders, and recorded attempts that nobody sent.

## Fix

The job holds its orders weakly. If its caller is gone it does not start, or stops at the next order and removes the attempts that it has added.

## Options

Keeping the permits until the job ends bounds the queue, but answers 429 to the hubs that wait. Attempts cannot be removed after the job, because
another request may have sent them.

## Test

`call_that_is_cancelled_while_the_state_file_is_busy_records_nothing`. It fails with the fix switched off.
