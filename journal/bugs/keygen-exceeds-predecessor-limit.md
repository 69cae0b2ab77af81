# `keygen` retired 65 keys for a successor that refused to work

Found by a model that tested release 0.5.0 on real processes.

## How it showed

`keygen` succeeded with 65 `--predecessor` flags. After the cutover no key paid.

## Cause

It compared each predecessor's own ancestors with the limit, whereas a payment counts all together.

## Fix

It opens and counts all predecessors and their ancestors before it stores a cutover.

## Test

`more_than_64_predecessors_are_refused_before_any_cutover` in `crates/morrow/tests/node/payments/key_replacement.rs`.
