# A generation does not void the receipts of the other side of a fork

A quorum of validators is rolled back to snapshots without `--recover`, and certifies other blocks at the same heights. A later generation keeps one side.
Receipts of the other side still verify up to the kept height. `known_issue_generation_voids_the_receipts_of_the_other_side_of_a_fork` shows it on real processes.
It needs more than f undeclared rollbacks, so it is outside the assumptions.

These options were examined by argument, and none was built:

| Option | Why it fails |
|---|---|
| Segment bounds, as for the recoveries of 0.4.0 | Both sides can run at once, with overlapping heights, views and times. No block marks the point of the fork. |
| Keep only the common prefix | It abandons the receipts of both sides, and the other side's data may be gone, which hides that point. |
| List the other side's headers in the document | Only those that somebody still holds can be listed. |
| An accumulator of all kept headers | Every stored receipt would need a further proof. |
