# A value that a spreadsheet changed within its notation was paid again

Found by a model that tested a bank's daily use, with round trips through LibreOffice and Gnumeric.
`88591-05-08` came back as `23055-05-08`, `006AM` as `06:00:00`, and `4/10/1` as `10/04/01`. Each was paid again.
More round trips added `6.9218%` as `6.92%`, `0:2002:12` as `33:22:12`, `46 7/6` as `47 1/6`, and `012-SEP-09` as `09/09/12`.

## Cause

The [rule for notations](csv-rewritten-numbers.md) assumes that the original has a notation, and that the spreadsheet writes another.
Large or padded numbers beside a month or `AM` counted as text. Padding, rounding, a carry and an overflow keep the notation.
A swapped date was searched by its text, with only the day and the month padded.

## Fix

- Numbers whose only word is the name of a month, or a final `AM` or `PM`, have a notation whatever their size.
- A date, time, mixed number, percentage, amount or exponential is evaluated as a spreadsheet does it. The displayed value is a rewriting.
- A swapped date is also searched by the values of its fields.

A generator joined one to four random numbers, with random padding, separators, months and units. LibreOffice read them as US English, British English and German,
with and without the detection of special numbers, and Gnumeric in the C locale. Each distinct rewriting that a file may contain was submitted after its original.

| References | Distinct rewritings | Paid twice before | After |
|---|---|---|---|
| 30,000, from which the rules were written | 7,286 | 227 | 0 |
| 60,000, of which the first version of the rules missed 9 | 14,076 | 462 | 0 |
| 60,000, generated for the final rules | 14,006 | 457 | 0 |

The nine were negative durations, which do not overflow, ties that round down, a month beside `AM`, and an exponential with a thousands separator. Excel was not tested.

## Options

Neither was built. A notation for each width of the numbers would refuse `2027/100` after `2027/99`. A notation for unusual values would protect only a series that has no usual one.

## Cost

A reference such as `JAN-2027-0001` or `SET-2027-0001` now counts as a value. It needs `--allow-repeat` the first time beside an equal payment with a numeric reference, and beside one that is known only from the log.
So do equal payments with one value, such as `4711 1/2` and `4711 2/4`.

## Test

`rare_rewritings_of_libreoffice_are_refused`. `ordinary_references_are_paid_in_one_file_or_in_several` has the series that stay payable.
