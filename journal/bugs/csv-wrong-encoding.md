# References in a wrong encoding were paid twice

## How it showed

A model that tested payments and the gateway found it. `Müller-1` was paid again after a trip through Mac Roman or Windows-1250, and so was a
reference whose last character became a no-break space.

## Cause

Only one reading, Windows-1252, was reversed, and only if no byte was lost.

## Fix

References with the same ASCII characters and different other ones are now doubtful, whatever the encoding. Words of one script other than Latin are
exempt, and for those the encodings of that script are reversed. Text without its accents counts too.

## Options

Without that exemption, any two Russian or Chinese names with an equal amount would refuse a file.

## Cost

`Müller-1` and `Möller-1` with one receiver and amount need `--allow-repeat`.

## Test

`rewriting_is_refused_in_both_directions_and_after_a_restore`. It fails with the fix switched off.
