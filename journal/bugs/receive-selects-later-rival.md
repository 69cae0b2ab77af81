# A joiner could not take part in the earlier of two approved changes

A model that tested rival changes found it. `receive` took the approved change with the latest activation time, and reported success. When the members brought the date forward, the new change waited for the joiner for ever.

The command now advances every approved change that has its card, as a validator does, and prints their digests. It returns when it is ready for all that its own admin has approved. `--digest` limits it to one, in case a rival's ceremony is stuck.

Test: `receive_ends_after_a_rival_change_and_takes_part_in_every_approved_one`.
