# A rebuilt state file paid a reused reference twice

Found by a model that tested release 0.5.0 on real processes.

## How it showed

A gateway had paid a reference again after its window. The state file was rebuilt, and a repeat of the second request was paid again one slot later.

## Cause

Without a window, the engine dropped a later payment of a recorded tag. A rebuilt file gets its window only from the gateway, which then forgot the earlier payment.

## Fix

Every state file keeps both payments, and the later one counts.

## Options

Replacing the earlier payment would lose it if a generation withdraws the later one.

## Test

`file_that_reads_the_log_before_it_has_a_window_keeps_the_later_payment` and `earlier_payment_of_a_reference_counts_again_once_the_later_one_is_withdrawn`. The simulation now reuses references, and gives copies their windows at different times.
