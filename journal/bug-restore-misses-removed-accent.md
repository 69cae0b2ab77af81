# After a restore, a reference without its accents is paid again

Found by a model that tested a bank's daily use. **It is open.**
`Müller-1001` was paid, the state file was restored from an earlier backup, and the file came back with `Muller-1001`. That was paid too.

## Cause

The log has only a keyed hash of a reference. Beside an equal payment that it knows only from the log, the file refuses each reference that may be a value or has a character outside ASCII. Plain text is neither.

## Options

Without the original text, `Muller-1001` and the next invoice, `Muller-1002`, differ only in whether some accented form has the payment's hash. None of these was built:

| Option | Verdict |
|---|---|
| Refuse every new reference beside such a payment | Each recurring payment would need `--allow-repeat` after a restore or beside a second copy, every time that the other copy has paid. A routine flag guards nothing. |
| Try the accented forms of the new reference | Their number is exponential in its length. One accent at a time still takes dozens of searches for each row, and misses `Łódź`. |
| Hash the reference without its accents | Ids would differ from those of released versions, which then pay again. |

## Test

`known_issue_reference_without_its_accents_is_refused_after_a_restore` is expected to fail.
