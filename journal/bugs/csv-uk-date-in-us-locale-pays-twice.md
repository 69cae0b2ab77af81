# A swapped date without its zeros was paid twice

Found by a model that tested the fixes of the clients on real processes.
`01/05/2027` and `5/1/2027` were both paid, because the swapped form was looked up with only one padding.

[`bugs/csv-rewritten-numbers.md`](csv-rewritten-numbers.md) describes the mechanism and what was changed.

## Test

`rewriting_is_refused_in_both_directions_and_after_a_restore`.
