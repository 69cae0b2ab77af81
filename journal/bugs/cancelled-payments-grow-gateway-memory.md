# Cancelled payments grew a gateway's memory during a halt

A model that tested the limits found it. A hub sent 20,000 new payments a second to a halted network, and closed each request
after 0.5 s. With `--max-pending 20000`, memory grew from about 300 to about 900 MiB in 90 s.

## Cause

A disconnect freed the request's permit. Its attempts stayed in memory until block time passed their ids, and nothing counted them.

## Fix and options

While the gateway is in an outage and has `--max-pending` attempts, each new reference gets `overloaded`. The job that records
attempts checks this, so concurrent requests cannot pass the limit together. Repeats and paid references are unaffected.

- A limit at all times was rejected. Attempts that no hub repeats would block new payments for minutes after the outage, until their ids expire.
- Refusing whole requests was rejected, because only a repeat completes an attempt, and paid references need their receipts.

## Cost

Attempts can pass the limit until the gateway detects the outage: about 7 s for a halt, and about 40 s for full disks.

## Test

`attempts_of_cancelled_runs_limit_new_references_but_not_repeats`, and `two_million_attempts_shed_new_references_without_an_outage` for the limit at other times.
