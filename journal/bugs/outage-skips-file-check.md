# An outage let a conflicting file be partly paid

Found by a model that tested a bank's daily use. No release had this bug.

## How it showed

`submit --file` started during an outage with 5,002 rows, of which the second conflicted with an earlier payment. The first 4,096 rows were reported as unknown, and the other 906 were paid.

## Cause

A file is checked in chunks. A chunk with a paid row needs a [comparison with the log](lost-payment-stays-acknowledged.md), and if that times out, all its rows are unknown, also the refused ones.
The network returned during the check of the next chunk. The command looked only for refusals before it started the first 20 open chunks.

## Fix

No chunk is started if any row's check has no result. That also covers the second check of a refused chunk, and the search for similar rows, which omits unknown ones.

Keeping the refusals of the unknown chunk would not suffice: most of them need a current record.

## Cost

Such a run pays nothing, and must be repeated. It already had to be, for its unknown rows.

## Test

`outage_during_the_check_of_a_conflicting_file_pays_no_row`.
