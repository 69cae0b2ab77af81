# `reconfigure step` called a live change superseded

A model suspected it from the code, and another reproduced it on real processes. A member's data directory held an epoch 1 that a recovery had abandoned. `step` said that the new branch's change into epoch 1 was superseded.

**Cause.** `step`, `finish` and `ready` read only local files, in which an abandoned handover and that of a rival change look the same.

**Fix.** The refusal is right in both cases, because the member cannot confirm its epoch. The error now names the data directory and both causes, and gives the command that tells them apart and the remedy.

**Options.** Asking the network would add connection flags to three commands only to choose a message. The member's own validator cannot answer, because it exits on such a directory.

**Test.** `step_beside_an_abandoned_epoch_names_the_data_directory` also follows the remedy to the end of the resharing.
