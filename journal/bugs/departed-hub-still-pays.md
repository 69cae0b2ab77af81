# The hub of a removed member could still pay

## How it showed

A model that tested the clients and connectors found it. It sent the headers before the handover and the body after it, and got 200.

## Cause

Membership was checked only before the body was read.

## Fix

It is checked again before the orders are paid. A block stream that waits for a future height checks it periodically.

## Test

`hub_of_a_removed_member_reads_no_later_block`. It fails against the binary of release 0.3.0.
