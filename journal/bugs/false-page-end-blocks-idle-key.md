# A false end of a page made `submit` advise `--skip-pruned`

## How it showed

A model that tested the clients and connectors found it. An idle key was refused after one listing that the members could not confirm.

## Cause

The follower fell back to downloading, met a pruned block, and took that for final.

## Fix

A pruned block needs the user only after two reads in a row, and not if the listing failed for an unconfirmed page or unknown members. The next read
has the next source.

## Cost

Beside a source that lies, a key that does need pruned blocks may learn that only at its timeout.

## Test

`source_that_lies_about_the_end_of_its_pages_stops_no_payment`. Against release 0.3.0 it already fails at its first case, which is that of `is_last`.
