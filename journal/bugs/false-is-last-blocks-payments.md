# A source that never set `is_last` stopped payments

## How it showed

A model that tested the clients and connectors found it. `submit` ran past its timeout, because the cursor advanced and no page ended the log.

## Cause

Only the word of the source made a block the head.

## Fix

A page also ends the log if it reaches the latest height that the validators have certified.

## Options

Accepting any recent header would let `reconcile` end between two pages of an honest source.

## Cost

During a catch-up, one header request every 5 s.

## Test

`source_that_lies_about_the_end_of_its_pages_stops_no_payment`. It fails against the binary of release 0.3.0.
