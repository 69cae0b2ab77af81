# A joiner's second attempt never activated

A model that tested the ceremony and changes of members found it in release 0.3.0.
After a submitted change had stalled, the running joiner took part in a retry. It said `prepared`, and its peers waited for it without end.

## Cause

Each joiner's card had a new identity key. The validator stayed connected under the first, and peers looked for its claim under the second.

## Fix

A joiner's card keeps the identity key of its pending share, so one connection serves both attempts. If the keys still differ, as with `--new-identity`, `finish` refuses and names the directory to delete.

Reconnecting under the newest identity was rejected: the validator cannot know which attempt the members will complete. Counting claims by member id would let a rival joiner claim for another.

## Cost and limits

None.

## Tests

`running_joiner_prepares_for_the_retry_of_a_submitted_change`.
