# A damaged batch skipped the wait for its lease

Found by a model that tested the operator's tools on 0.3.0.
A start dropped damaged, unordered batches and told nobody, so `/safez` succeeded while peers still counted them. The start now records that as a [loss of batches](lost-segments-skip-lease-wait.md). The test is `loss_of_a_batch_is_remembered_across_restarts`.
