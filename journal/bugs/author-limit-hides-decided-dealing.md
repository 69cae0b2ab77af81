# A flood hid its author's decided files from a late member

A model that tested the [fix for skipped members](skipped-members-lose-key.md) found it. After the handover, a hostile member added 200 reviews of 500 KiB to the channel,
and the skipped member's `finish` failed.

## Cause

A reader keeps each author's first 4 MiB in directory order, whatever the other files hold.

## Fix

The reader then goes through the remaining files, and adds those on which a share depends. They are the proposal and the signatures of a ballot with f + 1 signers,
the decided dealings, and valid reveals of them that are still missing. Honest members alone give a decided ballot f + 1 signers.

A limit for each kind of message would not help, because an author can flood every kind.

## Cost

Files above the limit are read a few times instead of once.

## Test

`needed_messages_of_a_flooding_dealer_yield_the_skipped_share`.
