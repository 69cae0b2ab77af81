# A running number that a spreadsheet read as a year was paid again

Found by a model that tested a bank's daily use, with round trips through LibreOffice and Gnumeric. Release 0.3.0 has it too.
`SEP-428` came back as `09/01/28`, `4/2/6135` as `04/02/35`, `148:02:009` as `148:02:09`, and a time lost digits of its fraction of a second. Each was paid again.

## Cause

The [rules](csv-rewritten-numbers.md) took only 1900 to 2199 as a year, and spreadsheets take longer numbers too. Other fields were compared without their leading zeros only in a date.

## Fix

- The name of a month with a number of up to six digits has a notation.
- A date with a year of five or six digits has a notation of its own, because LibreOffice reduces such a year modulo 65,536.
- A number of up to four digits is a year beside a day and a month, or from 2200 on beside the name of a month. Two of them in one format are different unless they are equal.
- Durations with colons are similar if their numbers differ only in leading zeros.
- A time that is more precise than milliseconds has a notation of its own.

Taking every number of three or four digits as a year would refuse ordinary series, such as `1/99` and `1/199`, or `SEP-11` and `SEP-111`.

Models that tested the first version found false refusals: `SEPA-1001` counted as a month by its prefix, `4711.01` lost its zero and so matched `4711.10`, and each length of a fraction of a second was a notation.

Of 2,020 rewritings by LibreOffice and Gnumeric, 452 were paid twice before the fix, 176 after its first version, and 14 after this one.
Those were a leading number above 65,535 that overflows within its notation (`88591-05-08` as `23055-05-08`), an hour of three digits (`006AM`), and a swapped date with a year of one digit (`4/10/1` as `10/04/01`).
[A later fix](csv-value-changes-within-notation.md) refuses these forms.

## Cost

With equal receiver, amount and currency, `SEP-11` and `SEP-4711` need `--allow-repeat`, as does the first `SEP-428` after a numeric reference.

## Test

`rewriting_is_refused_in_both_directions_and_after_a_restore`. `ordinary_references_are_paid_in_one_file_or_in_several` has the series.
