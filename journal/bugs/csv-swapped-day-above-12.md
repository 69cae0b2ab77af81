# A date with a day above 12 was paid again in the other order

Found by a model that tested a bank's daily use. Release 0.3.0 has it too.
A paid `31/01/2027` came back from a spreadsheet as `1/31/2027`, and was paid again.

## Cause

Two dates in one format with other fields counted as a series. The [rule for a swapped day and month](csv-rewritten-numbers.md) covered only fields up to 12.

## Fix

Two dates are not distinct if their first two fields are exchanged and one is from 13 to 31. Such a pair has only one reading, so the rule also applies within one file, which a wider pattern for swaps would not.

## Cost

Equal payments with the references `1-13` and `13-1` need `--allow-repeat`.

## Test

`rewriting_is_refused_in_both_directions_and_after_a_restore` and `one_date_in_both_orders_is_refused_in_one_file`.
