# After a restore, `1 234` was paid again as `1234`

## How it showed

A model that tested payments and the gateway found it. Without the restore the row was refused.

## Cause

Beside a payment whose text is lost, only references that a pattern could rewrite were refused. A plain integer is the result of such rewritings, but
matched none.

## Fix

Every reference with a notation counts as rewritable.

## Options

Looking up the tags of likely originals is another list of patterns.

## Cost

Beside such a payment, an equal row such as `1002` or `INV-12` needs `--allow-repeat` until the original has been submitted again.

## Test

`rewriting_is_refused_in_both_directions_and_after_a_restore`. It fails with the fix switched off.
