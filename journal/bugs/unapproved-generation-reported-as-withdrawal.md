# A reader called an unapproved generation a withdrawal

A model that attacked the fixes of release 0.5.1 found it on real processes. A lone hostile node could name any kept height. [That stop now has its own cause, without a height](readers-miss-offline-generation.md).

**Tests.** `follower_stops_at_a_generation_whose_admins_were_replaced_offline` and `test_client_stops_at_a_generation_whose_admins_were_replaced_offline`.
