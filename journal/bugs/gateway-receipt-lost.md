# A gateway lost receipts beside `submit`

## How it showed

A model that tested payments and the gateway found it. About a tenth of its paid references had no receipt once their blocks were pruned.

## Cause

Only the call that settled an entry stored its receipt, and that was sometimes the follower of a command, which stores none.

## Fix

A receipt is stored whether or not its entry was settled before. A gateway also marks its file, so that every process that reads the log or an archive
into it stores the receipts.

## Options

The first change alone would miss the blocks that a command passes while the gateway is stopped.

## Cost

On such a file, the rows of `submit --file` take a receipt each even while the gateway is stopped.

## Test

`command_stores_the_receipts_that_it_reads_for_a_stopped_gateway`. It fails against the binary of release 0.3.0.
