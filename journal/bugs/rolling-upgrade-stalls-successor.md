# An upgrade within the slot of an announcement stalled the successor

A model that tested a fix found it on real processes. Its gateway answered 504 until that slot ended. It now takes the converted row for the announcement.

[The entry of that fix](upgraded-copy-misses-announcement.md) has the details and the tests.
