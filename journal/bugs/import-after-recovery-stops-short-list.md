# After a recovery, the import of a valid receipt stopped a client with one node

Found by a model that tested the fixes of imports. A fix caused it, and no release had it. It refused payments, and gave no wrong answer.

## How it showed

All validators were moved, which loses no block. A state file read a payment of another copy from the log, that block was pruned, and the file imported a valid receipt.
A client that reached one node then paid nothing more. A full node list was refused too, after three validators had been wiped in turn, and after 20 recoveries.
`--skip-pruned` helps, but needs every listed node. The `--archive` that the error advises does not.

## Cause

An import lists the block of the file's last transfer as unchecked, although the file may have read it from the log.
[A listed block that a known recovery may have abandoned](lost-import-below-current-one.md) needed its timestamp from f + 1 members, and the entry did not say where the block came from.

## Fix

Each entry names a branch whose log has its block. Its check is mandatory only if the log ends that branch below the block, or no longer lists it.

| The block is that of | Branch | Why |
|---|---|---|
| An archive | The archive's | Its blocks certify it. This also replaces the branch of an existing entry. |
| A receipt | The file's | The import refuses a receipt that an earlier recovery may have abandoned. |
| The previous last transfer | The file's | Without the import, the comparison applies the same rule to it. |

An entry moves to a later branch only if that keeps its height. So an archive that shows the file a recovery [exempts no lost block](archive-makes-lost-import-optional.md), and the id of a valid one is not evicted.

## Options

| Option | Verdict |
|---|---|
| Undo the mandatory check | The wrong answer is worse than this refusal. |
| List no transfer below a cursor that has a timestamp | It does not cover an archive of one valid block. |
| Move entries only when the file changes its branch | The model test refused a valid file after an archive with 16 recoveries below the cursor. |

## Cost

Eight bytes for each entry.

## Test

`client_that_reaches_one_node_pays_after_a_move_and_an_import`, on real processes.
`crates/morrow-payments/src/record/tests/branches.rs` runs the real import and comparison against a model of the network, with honest nodes and certified recoveries.
Its 300 random sequences missed the earlier wrong answer when that was put back, so a second test enumerates every order of three imports, and finds it.
