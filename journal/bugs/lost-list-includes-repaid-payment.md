# With a reference window, a repaid payment was listed as lost again

Found by a model that tested release 0.5.0 on real processes.

## How it showed

The list was empty after the repayment, and had the reference again 20 minutes later.

## Cause

A reference counted as unpaid if it had no row, but the window forgets rows.

## Fix

A missing row proves that only if nothing was forgotten since the generation's start. Otherwise the entry moves to `possibly_repaid_payments`. One function decides this for a key and for its successors.

## Options

A durable mark on each repaid entry would miss a successor's repayments, and those that release 0.5.0 has already forgotten.

## Cost

With a window, a repaid entry stays in that second list.

## Test

`forgotten_repayment_is_not_listed_as_unpaid`. The simulation checks that no listed reference is paid.
