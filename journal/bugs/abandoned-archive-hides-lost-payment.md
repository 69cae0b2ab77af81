# An abandoned archive hid a lost payment

Found by a model that tested the operator's tools.
`reconcile` imported an archive or a receipt from before a loss of blocks, and the lost payment stayed acknowledged.

[`bugs/archive-joins-branches.md`](archive-joins-branches.md) has the cause, the fix and the tests.
