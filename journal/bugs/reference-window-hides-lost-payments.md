# `reconcile` silently omitted withdrawn payments that the window had forgotten

Found by a model that tested release 0.5.0 on real processes.

## How it showed

With a window of one hour, a generation withdrew two payments that were two hours apart. Only the later one was listed, and a repeat of the earlier one got 409.

## Cause

The withdrawal scanned only the remembered rows, and kept the bound below which payments count as forgotten.

## Fix

The references are gone, so `reconcile` reports `has_forgotten_losses` and the first withdrawn height. The bound falls to the last kept block, so [the hub's repeats are paid](window-refuses-lost-payment.md).

## Limit

`paid_count` still includes them, because nothing records their number by height.

## Test

`loss_of_a_forgotten_payment_is_reported_and_its_repeat_is_paid`.
