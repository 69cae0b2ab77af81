# An interrupted start voided a clean stop

A model that tested moves saw it once, and another reproduced it on real processes. No release had this bug.

## How it showed

Four validators were stopped cleanly. One was started again, got SIGTERM while it opened its data directory, and exited with 0. All four were then moved to copies, and blocks did not resume without `--accept-lost-votes`.

## Cause

Each start rewrites `votes.log`, and left out the record of the clean stop. Only the thread of the vote log wrote a new one, and a start that ends early has no such thread.
A failure late in the start had the same effect, and so had any other command that opens the directory for writing.

## Fix

The rewritten log ends with that record if the old one did. The first new record voids it, as before. Until then the log has exactly the votes of the clean stop, so its copy equals one from before the start.

| Rejected option | Reason |
|---|---|
| Finish the opening after SIGTERM, and then close the log | A rebuild of the manifest reads every segment. It would also miss failed starts and other commands. |
| Close the log whenever its writer is dropped | The process exits without waiting for the thread that opens the directory. |

## Cost

One frame of 14 bytes at a start. An interrupted start after a crash still counts as a crash.

## Test

`start_keeps_a_clean_stop_until_its_first_record` in `morrow-storage`.
