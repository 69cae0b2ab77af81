# After block time was ahead, a restored state file pays a withdrawn reference twice

Found by a model that tested recoveries on real processes. **It is open,** and needs a quorum with wrong clocks, which is outside the [assumptions](../../docs/reference/guarantees.md#assumptions).

Validators ran 140 s ahead, and a key paid. The validators and the state file were restored from backups. The repeat got a new id, and the receiver submitted the withdrawn transfer once its time came.

**Cause.** Only a state file that has read the withdrawn block [keeps its id](block-time-ahead-revives-transfer.md).

**No rule of a payer or a validator closes it.** After those restores, their disks and clocks are the same as if the clocks had never been ahead. In that execution the repeat must be paid, and the first id's slot must order new transfers.

| Option (reasoned, not built) | Verdict |
|---|---|
| Sign the generation into each transfer | **A fix that is left to try.** It also closes the [rehearsal's case](rehearsal-pays-spelling-twice.md), but changes the protocol and every client. |
| The generation states the latest withdrawn time, and payers wait for it | Someone must know that time, and all payments stop for as long as it was ahead. |
| `reconcile --receipt` keeps the id of a withdrawn receipt | It needs every such receipt, from a hub that has survived. |

**Test.** The expected failure `known_issue_backup_repays_no_withdrawn_id_from_a_block_time_that_was_ahead`.
