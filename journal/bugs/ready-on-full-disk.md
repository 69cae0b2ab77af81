# A gateway on a nearly full disk was ready

## How it showed

A model that tested the clients and connectors found it. Every batch got 503 while `/readyz` said 200.

## Cause

Readiness depended only on the commits of the follower, which are small.

## Fix

A failed transaction fails readiness for 10 s.

## Options

A threshold on free space would miss quotas and other write errors.

## Cost

Without traffic the gateway becomes ready again, until the next large transaction fails.

## Test

`failure_is_remembered_after_a_later_transaction_succeeds`. It fails with the fix switched off.
