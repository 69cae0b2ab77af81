# After a recovery, the import of a valid receipt stops a client with one node

Found by a model that tested the fixes of imports. A fix caused it, and no release had it. **This bug is open.** It refuses payments, and gives no wrong answer.

## How it showed

All validators were moved, which loses no block. A state file read a payment of another copy from the log, that block was pruned, and the file imported a valid receipt.
A client that reached one node then paid nothing more. A full node list was refused too, after three validators had been wiped in turn, and after 20 recoveries.
`--skip-pruned` helps, but needs every listed node. The `--archive` that the error advises does not.

## Cause

An import lists the block of the file's last transfer as unchecked, although the file may have read it from the log.
[A listed block that a known recovery may have abandoned](bug-lost-import-below-current-one.md) needs its timestamp from f + 1 members, and the entry does not say where the block came from.

## Options

None was built. Each relaxes the check that keeps a lost payment from being acknowledged, and the last such change had [reopened that bug](bug-archive-makes-lost-import-optional.md).

| Option | Verdict |
|---|---|
| Undo the mandatory check | The wrong answer is worse than this refusal. |
| List no transfer below a cursor that has a timestamp | It does not cover an archive of one valid block. |
| Store each entry's branch, where it is known | It looks sound, and changes the state file. |

## Test

`known_issue_client_that_reaches_one_node_pays_after_a_move_and_an_import` is expected to fail. It passes without the import.
