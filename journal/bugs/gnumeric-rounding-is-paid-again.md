# A number that Gnumeric had rounded was paid again

Found by a model that tested the [fix for displayed values](csv-value-changes-within-notation.md). `-2027.8148` came back as `−2027.815`, and `52.11e-10` as `5.211E−09`. Both were paid again.

## Cause

The rules assumed two decimals in an exponential, and no rounding of a decimal with ten characters. Gnumeric rounds both to the cell's width.

## Fix

The displayed values include a negative decimal with seven digits, and an exponential with one to five decimals.

Of the finder's 581 rewritings, 21 were paid twice before. A first version left 10, because it parsed the whole number as an `f64` and dropped every trailing zero.
The fix was tuned to these pairs, so they do not show that it is complete.

## Cost

Equal payments with references such as `1.24e-05` and `1.2e-05` need `--allow-repeat`.

The finder also saw `05-Jan-27` paid after equal payments `05-sty-2027` and `4711-SEP-12`, because the latter has counted as a date of that notation since the earlier fix.
That is a case of `known_issue_rewriting_that_looks_like_a_new_reference_is_refused`.

## Test

`rare_rewritings_of_libreoffice_are_refused`.

**Later.** [One exact rule for files](../file-creation-time.md) replaced these rules and their tests.
