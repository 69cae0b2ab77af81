# A predecessor's reference window refused the successor's own paid reference

Found by a model that tested release 0.5.0 on real processes.

## How it showed

Twenty minutes after the new key had paid a reference, its repeat got 409 `outside_window`.

## Cause

The predecessor was consulted first, and its window kept advancing after the cutover.

## Fix

The key's own payments are searched first. A retired key refuses only the requests whose payments it may really have forgotten, and that bound stops at the cutover.

## Cost

Each payment of a key with predecessors has one more lookup.

## Test

`retired_key_refuses_only_the_requests_that_it_may_have_forgotten`.
