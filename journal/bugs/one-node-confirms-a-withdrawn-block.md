# One node could confirm a withdrawn block

A model found this as the second reader of the tests that generations had replaced. Three tests of release 0.4.0 had been deleted with the "unconfirmed" result.

A generation check passed even if no node answered. While the honest validators were down for the installation, one hostile or forgotten node could serve withdrawn blocks and receipts to a reader with the whole node list.

The rule of 0.4.0 is back. An old block needs a ready node with a recent block, or over a third of the list and at least two nodes. A list of one node is trusted.
The cost is that the last survivor of a halted network must be listed alone.

The first version of the fix took only a block of the last 30Δ as recent. `test_unresponsive_addresses_do_not_delay_the_follower_in_series` failed, because its only block had aged while silent addresses were tried.
Once every node has had its chance, 30 s suffice, which also allows for an error of the local clock.

The check also counts the nodes that report another generation without proof. A reader whose admins were withdrawn or replaced used to see only invalid certificates, and was told to repeat its command.

Tests: `old_block_that_only_f_nodes_hold_is_withheld`, `old_receipt_needs_a_check_unless_one_node_is_listed` and `reader_of_a_withdrawn_key_names_the_generation_that_the_nodes_report`.
