# A busy preferred validator held a Python lookup

A model that tested the client libraries and the observer found it in release 0.3.0.

## How it showed

With a round trip of 40 ms and a preferred validator that answered `busy`, `get_receipt` of an expired id timed out although four members were healthy.

## Cause

The preferred validator was always asked again and counted as the one call that was needed. Each refusal also paused the request until exactly that retry.

## Fix

Once it has refused, it is asked beside another validator. Its refusals pause a request only after every validator has been tried.

## Cost

None.

## Test

`test_slow_refusals_of_the_preferred_validator_do_not_hold_a_lookup` in `python/tests/test_submit.py`.
