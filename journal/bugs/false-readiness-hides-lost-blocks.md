# One member hid lost blocks from a state file

Found by a model that tested the fixes of recovery from lost state, before the release. A hostile member served its old disk and claimed to be ready, and a reference was paid twice.

## Cause

The last read block was compared with the header of the first ready node, and an abandoned certificate still verifies.

## Fix

Each comparison now starts with the recoveries that the latest block certifies. If one is new to the file and below a compared block, that block's own branch must not be excluded by them. Among several latest headers the
newest counts, because an abandoned one can be higher. Asking f + 1 nodes for the header would have cost up to 1 MiB from each.

## Cost

Three more requests for each command.

## Test

`hostile_member_cannot_hide_the_loss_of_a_block` in `morrow`.
