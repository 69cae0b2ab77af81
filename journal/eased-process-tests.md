# Process tests that had been eased

A model that read the history listed tests whose settings had become easier. [Those of the simulator](leads-of-flow-control.md#eased-tests) have their own entry.

| Test | Result |
|---|---|
| `harness/check-bank` had lifetimes of 60 and 90 s instead of 20 and 40 s. | Restored. All four of its cases passed once with them, and no transfer of the load had to be excused. |
| `rerun_after_an_outage_replaces_expired_ids` had ten times its delay bound. | Restored. Its first attempt is still a library call, because nothing can pause the command between its check and its submissions. |
| Two tests of copies with attempts in flight had the same bound. | Not restored. With 100 ms, the copy sent nothing during the outage, and one of them timed out. A test with a file on each copy failed to get both in flight, and was dropped. |
| `network_that_version_0_4_reshared_opens_whole_and_gets_a_fresh_key` allowed 120 s from ready to whole. | The limit is 10 s. In three runs no block lay between them. The refused export that had failed CI did not recur, so its cause is still inferred. |
| `last_block_of_a_slot_orders_new_payments` failed once under load. It needed a gateway to start, and its payment to be ordered, between two predicted blocks. | Replaced by `payment_waits_only_if_the_next_block_is_in_the_next_slot`, which checks the same decision to the millisecond in virtual time. |
| `transfers_are_sent_before_the_whole_batch_is_signed` failed once under load, and in none of 40 concurrent runs on three busy cores. | Unchanged. The cause is unknown, and its timeout of 10 s is the likeliest. |
| `skip_of_pruned_blocks_applies_to_a_predecessor` failed in two of three runs at a load average of about 400. | Unchanged. In the one failure that was read, its first payment timed out: two master keys download every block, and a late announcement takes up to 40 s of the same timeout. |
| The plan of the fault run has 435 instead of 465 s of load. | Unchanged, because it needs separate machines. |
