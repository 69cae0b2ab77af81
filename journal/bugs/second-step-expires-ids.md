# A second clock step got twice the budget

Found by a model that tested storage, retention and clocks, on 0.3.0.
With a budget of 40 s, a corrected step of 38 s let a later step of 76 s through, and an id that was 10 s old was `expired`.

## Cause

The stale limit of [the corrected step](step-after-corrected-step.md) counted as witnessed time, and the sequencer added a fresh budget to it.

## Fix

The budget is measured from the start time, or from a confirmed step until that is corrected. No followed step raises it.

## Tests

`corrected_step_adds_nothing_to_the_budget` in `morrow-types`, which also covers a confirmed step.
