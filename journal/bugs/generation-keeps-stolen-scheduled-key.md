# A generation kept the stolen key of a pending change

A model that attacked the fixes of release 0.5.1 found it on real processes. The first check required only a key of a later epoch. [The key must now use an offline card](generation-keeps-stolen-key.md).

**Test.** `key_of_a_pending_online_change_does_not_count_as_the_offline_one`.
