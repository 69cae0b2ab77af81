# After a restore, a reference without its accents was paid again

Found by a model that tested a bank's daily use. It was narrowed, and at first stayed open for references with many accents.
`Müller-1001` was paid, the state file was restored from an earlier backup, and the file came back with `Muller-1001`. That was paid too.

## Cause

The log has only a keyed hash of a reference. Beside an equal payment that it knows only from the log, the file refuses each reference that may be a value or has a character outside ASCII. Plain text is neither.

## Fix

Beside such a payment, the accented forms of each new row are hashed, and a match is refused. A wrong guess refuses nothing, so `Muller-1002` is paid.
A form takes its letters from one of 21 alphabets. Each alphabet gets 256 forms, those with the fewest accents first. That covers every German form of a reference with up to eight of `a`, `o` and `u`.

## Options

| Option | Verdict |
|---|---|
| One search of 2,048 forms for all alphabets | Built. The large alphabets used them up, and it missed `Facture Société Générale 1001`. With a second search that repeats one letter, it missed `Rückzahlung Müller und Söhne 1001`. |
| Search the index for each form, inside the transaction | Built. A long row took 6.6 ms, so a chunk would lock out a gateway for 27 s. The tags are now copied in pages, and compared outside it. |
| Refuse every new reference beside such a payment, or each one with too many forms | Recurring payments would need `--allow-repeat` for good after a restore or beside a second copy. A routine flag guards nothing. |
| Hash the reference without its accents | Ids would differ from those of released versions, which then pay again. |
| Put that hash into the signature's nonce | Release 0.3.0 would take the payment for another spelling, and pay again. It does nothing for earlier payments. |

## What stayed open

The id and the nonce are pseudorandom functions of the accented text, and nothing else in a transfer depends on the reference. So a client learns only whether a text that it guesses is the paid one.
If it has not guessed the original, it cannot tell this log from one with an unrelated equal payment, and must pay in both or refuse in both. A reference with k letters that can have an accent has at least 2^k forms.
With the released ids, no bounded search can therefore refuse every such rewriting and pay every new reference.

The search misses forms beyond its limit, those that mix alphabets, and other alphabets, such as Vietnamese.

## Cost

Only new rows beside an equal payment from the log are searched. In a test build on a busy machine, the check of such a row took 0.07 ms for `INV-000001`, 0.8 ms for `SALARY-JOHN-SMITH-000001` and 2.6 ms for 130 characters of words.
Without such a payment it took 0.01 to 0.04 ms. Rows are searched in parallel.

## Test

`reference_without_its_accents_is_refused_after_a_restore`, `original_is_found_after_more_than_one_page_of_equal_payments`, and on real processes `reference_without_its_quote_or_accents_is_refused_after_a_restore`.
`known_issue_reference_without_many_accents_is_refused_after_a_restore` is expected to fail.

**Later.** [One exact rule for files](../file-creation-time.md) replaced these rules and their tests.
