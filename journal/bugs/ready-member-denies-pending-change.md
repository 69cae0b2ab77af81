# A member that had just become ready denied a pending change

A model that tested a fix found it on real processes. It had not yet asked its peers for documents, and now does so at once.

[The entry of that fix](status-denies-pending-change.md) has the details and the tests.
