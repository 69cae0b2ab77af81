# A stall's description counted the vote of a silent validator

CI paused one of the five validators that still voted among seven. The status page then said that the view "has votes from 5 validators, but no 5 valid ones agree", and the list of missing votes omitted the paused one.

`has_voted` was true for any vote in the current view. But a view can need a nullify vote after a notarize vote, and a guarded one needs several. A validator that stops between two of them is the one that the view waits for.
The failed run kept no votes, so that order is inferred. `stalled_view_does_not_count_the_earlier_vote_of_a_silent_validator` produces it.

`has_voted` now also requires an active peer. Counting only the round of this validator's own latest vote would be more exact, but fails for a validator that abstains. The page's test is unchanged.
