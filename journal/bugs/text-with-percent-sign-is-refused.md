# Text with a percent sign was refused as a rounded number

Found by a model that tested the [fix for displayed values](csv-value-changes-within-notation.md), which caused it. No release had it.
Equal payments with the references `VAT 19% invoice 2027.1` and `VAT 19% invoice 2027.10` needed `--allow-repeat`.

## Cause

`format_quantity` accepted any text before the number, although a spreadsheet leaves such text unchanged.

## Fix

A prefix with a word of five or more letters makes the reference text. Shorter words still cause the refusal, because a stricter rule [paid twice](signed-currency-reference-is-paid-again.md).

## Test

`ordinary_references_are_paid_in_one_file_or_in_several`.
