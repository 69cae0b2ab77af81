# After a restore, a reference without its quote was paid again

A model that read the rules suspected it, and a model that tested them proved it.
`'INV-1001` was paid, the state file was restored from an earlier backup, and a row with `INV-1001` was paid too. So it was after `="INV-1001"`, `#INV-1001` and `+INV-1001`.

## Cause

A quoted reference is stored under its plain text, but a payment from the log has only a keyed hash. A plain reference searched for no original.

## Fix

Beside an equal payment that is known only from the log, a new row is hashed with each of 14 pairs of a prefix and a suffix. The [search for accents](restore-misses-removed-accent.md) has the options and the cost.
Other runs of such characters, such as `##INV-1001`, and a quote together with an accent, belong to its open part.

## Test

`rewriting_is_refused_in_both_directions_and_after_a_restore` and `reference_without_its_quote_or_accents_is_refused_after_a_restore`.
