# A lost payment that was imported below a current one stayed acknowledged

A model suspected it while it fixed [the import of abandoned blocks](archive-joins-branches.md), and another showed it on real processes.

## How it showed

After a recovery, a state file that had not seen it got `reconcile --receipt` for a lost payment, and for a current one in a higher block. `submit` then reported the lost payment as acknowledged.

## Cause

An import contacts no validator. The next comparison with the log covered only the cursor and the highest transfer, and nothing links a receipt, or an archive that leaves a gap, to either.

## Fix

The file lists the height and the timestamp of each block from which it has imported a new payment. Linked blocks of an archive need one entry, and none if the cursor follows them.
An import also adds the block of the file's previous last transfer, which it may replace as the highest.
The next comparison checks each entry against the header, or if that is pruned, against the timestamp that f + 1 members sign. A mismatch refuses the file permanently.
If the members lack the timestamp and the block is above a recovery that the file has not seen, it is refused until `--archive` or `--skip-pruned`.
A checked entry is removed, because the highest transfer is then on the same branch.

The first version also failed whenever too few members answered for a timestamp. A model that tested it found that this stopped a client that reached only one of its nodes, with no recovery at all.
Such an entry now stays for a later comparison, unless a recovery may have abandoned it. That includes a recovery that an archive has shown the file since the import, which the same model found missing.

## Options

| Option | Verdict |
|---|---|
| Keep only the lowest imported block | It can be below the recovery, with a lost one between it and the highest. |
| Apply the rule for receipts once the file learns of the recovery | That rule also refuses some valid receipts, which is harmless before an import, but not after it. It misses a loss that no block certifies. |

## Cost

One header request and one commit for each entry, once, and a request to each node if the block is pruned.

## Test

`lost_import_is_noticed_below_a_current_one`, for both orders of two receipts and for an archive, each before and after pruning.
`imported_receipt_does_not_hide_the_loss_of_the_previous_transfer` covers the file's own last transfer.
`client_that_reaches_one_node_pays_after_importing_a_pruned_receipt` guards the other side.
