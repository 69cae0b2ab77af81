# A joiner in a generation's first epoch lacked its handover

**Found by** `morrow sim recover --changes`, in its first 400 seeds. Before, recoveries were simulated without changes of members.

**Cause.** A node that lacks a generation's first block asked for that handover when a member sent it a health query. Members send joiners none.
The joiner stored every block, but its report proved none of them, so a second recovery could not keep blocks that only the joiner still had.

**Fix.** An epoch status, which joiners do get, triggers the request too. `network_recovers_from_disasters_during_changes` fails without that.

Three other kinds of stall were omissions of the simulated operators: filling the disk of a joiner whose change was rolled back, filling disks from a removed member
that alone held the kept block (the manual lacked this case too), and creating a joiner's vote log with the current genesis file. No behavior of the adversary caused a violation.

Two of 800 seeds then stalled because the simulator exceeded f. Only one member had seen a change's first certificates, and had erased its old share.
The generation kept the old key, and the simulator made a second member lose its disk. It now does that only if every member has a share.
