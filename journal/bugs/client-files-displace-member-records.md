# Client files used up the slots of member records

A model that tested access found it. A ticket had eight bits for its client, which files and records shared. With 254 files, the third member's record was confirmed but not admitted, and no network above 255 members could admit every record.

A ticket now has ten bits, enough for 256 files and 640 members. A lower limit on files was rejected, because it would stop valid configurations and leave the large networks as they were.

Cost: a node keeps the counters of 1,024 clients in place of 256, and a session id repeats after 2^34 sessions.

Test: `every_member_gets_an_index_beside_the_most_client_files`.
