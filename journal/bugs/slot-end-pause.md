# A payment at the end of a slot takes two block intervals

## How it showed

A model that tested payments and the gateway found it. With one-second blocks, the slowest payment is expected within 2 s. In a rerun on a busy
machine it took 2.27 s.

## Cause

The id of the next slot may be signed only after a block of that slot has shown that no other copy paid under the old one.

## Why it is open

A payment that arrives just after the last block of a slot waits one interval for that proof, one more for its own block, and then for the receipt.
That exceeds two intervals for any implementation of these ids.

## Options

Signing earlier lets two copies pay in adjacent blocks. The other options are in `payment-state-file.md`; each changes the ids of released versions or
adds a consensus rule. None was built.

## Test

`known_issue_first_block_of_a_slot_can_order_a_new_payment`. It is expected to fail.
