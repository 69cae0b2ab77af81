# A full disk stalled validators that reported ready

Found by a model that tested the operator's tools.
One stopped and one nearly full validator of four stopped payments, while the others stayed ready.

[`bugs/full-peers-hold-submissions.md`](full-peers-hold-submissions.md) has the cause, the fix and the tests.
