# A full disk stalled validators that reported ready

Found by a model that tested the operator's tools.
One stopped and one nearly full validator of four stopped payments, while the others stayed ready.

[`bug-full-peers-hold-submissions.md`](bug-full-peers-hold-submissions.md) has the cause, the fix and the tests.
