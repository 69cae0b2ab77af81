# An earlier archive hid a loss of blocks

Found by a model that tested the fixes of the clients on real processes.
`reconcile --archive` exempted its blocks from every later check, so the file missed their loss and paid twice.

[`bugs/earlier-skip-hides-lost-blocks.md`](earlier-skip-hides-lost-blocks.md) describes the mechanism and what was changed.

## Test

`lost_blocks_are_noticed_after_their_heights_are_pruned` covers the same exemption by `--skip-pruned`. Only the finder's script uses an archive.
