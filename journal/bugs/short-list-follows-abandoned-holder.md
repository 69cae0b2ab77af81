# A follower with a short list believed one unready node

Found by a model that tested the [fix for abandoned blocks](follower-takes-abandoned-blocks.md). Both clients had it.
A validator missed a recovery and stayed cut off. A follower that listed it and one or two unreachable nodes yielded its abandoned blocks.

## Cause

For a halted network, the survey needs more than f unready nodes on one branch, and f is 0 for a list of two or three.

## Fix

That rule needs at least two nodes, unless only one is listed.

## Cost

While the network is halted and only one of two or three listed nodes answers, a follower yields no old block.

## Test

`one_unready_node_of_a_short_list_confirms_no_old_block` in both clients.
