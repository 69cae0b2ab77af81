# A share behind a symbolic link survived its retirement

A model suspected that a `key_file` which links to the current share makes the validator erase that share. It does not, because `key_file` was erased only if it held the share of genesis.
Following that lead showed the opposite fault. If `epochs/DIGEST/validator.key` is a link, the retired share stayed at the link's target, and nothing reported it. So did a later share at `key_file`.

## Cause

Deleting a share's directory removes a link in it, and not the link's target.

## Fix

The validator first loads the link's target and `key_file`, and erases each if it holds the retired share. Following every link would be wrong, because the operator may have put the current share at the same target.

## Cost and limits

A file that does not load at that moment is left alone.

## Test

`share_that_is_linked_with_key_file_is_erased_only_once_it_is_retired`.

## A failed erasure blocked the others

If a link's target cannot be deleted, its directory must stay, so that the next attempt finds the link. The first version returned at that error, which also kept every other retired share.
A model found that by reading. Now only that directory is skipped. `failed_erasure_behind_a_link_is_repeated_and_blocks_no_other_erasure` fails without this.
