# A payment to another customer account erased a withdrawn transfer

A model that tested a fix found it on real processes. The sink compared only the memo's body, and now compares the columns of its envelope too.

[The entry of that fix](reused-id-erases-withdrawn-transfer.md) has the details and the tests.
