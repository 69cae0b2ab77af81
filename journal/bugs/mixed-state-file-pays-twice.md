# A page of another copy passed every checksum

## How it showed

A model that tested the clients and connectors found it. A file with the rows of one gateway and the index of another answered 404 for paid
references, and paid them again.

## Cause

Both copies use the same row ids, and a row was never compared with the key that led to it.

## Fix

A row from the index must have that key. A row that was read ahead must be in the index before it is removed. Either mismatch is damage.

## Options

A checksum of the row in its index item would rewrite a random leaf at each settlement.

## Cost

One index search for each removal.

## Test

`row_of_another_copy_is_not_taken_for_a_payment`. It fails with the fix switched off.
