# Some notations of dates and numbers were paid twice

Found by a model that tested the fixes of payments and clients on real processes.
Eleven rewritten references were paid again, among them Thai months, `a. m.`, long dates and Arabic digits. The pairs are model-written; no spreadsheet was run.

## Cause

A dot or a combining mark split one word into two, which made the reference text. Only ASCII digits were numbers, and an integer was not compared with a formatted amount or date.

## Fix

Words include their marks and dotted abbreviations, a long date is recognized by its shape, and integers are compared with dates and with amounts that have cents. Comparing them with every word refused `1001` after `INV-9`. `TRUE` and `FALSE` are now rewritings of their translations, from a model-written list, and of `1` and `0`.

An entry of format 1 or 2 may lack its receiver and amount, and counted as proof that its notation was in use for every row. It now only casts doubt on other notations. While such entries
have two convertible notations, each new receiver and amount needs one `--allow-repeat`, until `reconcile --archive` completes them.

## Test

`rewriting_is_refused_in_both_directions_and_after_a_restore` and `entry_without_a_fingerprint_does_not_establish_a_notation` in `morrow-payments`.
