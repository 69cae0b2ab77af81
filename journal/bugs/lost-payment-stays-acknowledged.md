# A lost payment stays acknowledged until `reconcile`

Found by a model that tested the fixes of payments and clients on real processes.
After all validators were restored from earlier backups, a repeated `submit` reported a payment that the log no longer had.

## Cause

A repeat needs no validator, so it does not compare the state file with the log. The recovery procedure requires `reconcile`, which does.

## Fix

Before a command, a gateway or the library reports a recorded payment, it makes the comparison, unless its follower has read a new block within 3 s. A header now counts only from a ready node if one
answers, because a stale observer still holds the lost block. The block of the latest receipt is compared too, since it can be above the cursor.

## Options

Failing whenever no validator answers would withhold every stored receipt in each ordinary outage, to guard against a fault that needs more than f lost disks. So a repeat
without a reachable node at first answered from the file, as it would have just before the recovery.

That preferred an answer to a right one. Without a node, a lost payment and an outage give a process the same input, so it can only withhold both. A process that has never compared the file
now retries until its timeout, and then reports `unknown`. The same rule was tried for a running gateway, and failed `stopped_network_gives_unknown_results_and_stored_receipts`.
Such a gateway keeps asking the validators, so it is wrong only if it was paused or cut off for a whole recovery, and still reaches no node. Release 0.4.0 left that case open.

It was then listed as an assumption, because such a gateway sees exactly an outage. But nothing obliges it to answer in an outage, and a restarted one did not. So the rule now holds for every process,
and its exception is deleted. That test and `reload_during_an_outage_does_not_change_whether_receipts_are_served` asserted the exception. They now expect the receipt while two of four validators answer, and none without any.

## Cost

Two header requests for each repeat, and no answer from a command or a gateway while it reaches too few nodes.

## Test

`repeat_of_a_lost_payment_is_refused` in `morrow`.
`repeat_of_a_lost_payment_is_refused_during_an_outage` covers the outage, and `gateway_that_missed_a_whole_recovery_withholds_a_lost_payment` the running gateway.

## Gaps in the first version

Models that tested the fix found two. The search for a pruned header waited 5 s for one paused node, which used up a short timeout. It now ends 1 s after f + 1 nodes report the pruning
(`silent_node_does_not_delay_the_search_for_a_pruned_header`). And a file that merely could not be confirmed also withheld its recorded payments. It now only pays nothing new. That refusal remained for an idle file of 0.3.0 whose key
last paid with `--id`, because the sender index cannot tell that transfer from another copy's payment.
`bugs/converted-file-with-explicit-id-is-refused.md` has its fix.

The restored test of the running gateway failed once the machine was less busy. A rehearsed recovery took only 0.9 to 2.1 s, which is within the 3 s for which a block needs no comparison.
The test now pauses the gateway for at least that long. A real recovery needs a quorum of admins.

That pause hid a gap, and is removed again. The 3 s counted from the block's arrival on the monotonic clock, which misses the time that a block waits in a socket or a suspended machine.
A block's age is now the larger of that and its age by the wall clock, and may be at most three block intervals.
