# A missing public file made a change erase the share in use

A model that tested the ceremony and changes of members found it in release 0.3.0.
With `configuration.json` deleted beside the current share, a change of one lane weight left the member with no key file.

## Cause

Every directory without a configuration counted as abandoned if the member held its current share, even if that share had come from the same directory.

## Fix

The erasure begins by loading the current share from the disk, so it stops in that state, and the validator does not prepare either. `finish` replaces a missing or damaged `configuration.json`.

That does not protect a pending share, which a start would still erase. So each share's directory has an empty file `epoch-E`, and one without a configuration is erased only once epoch E has begun.
My first version never erased a directory that had neither file. The upgrade test, whose fixture of 0.2.0 has one, failed. Such a directory is now reported, and erased once
the current share has an epoch file, or the member has left.

## Cost and limits

One more file per share. A member with a missing `configuration.json` delays a change until it restores the file or is skipped.

## Tests

`current_and_pending_shares_survive_the_loss_of_their_public_files`.
