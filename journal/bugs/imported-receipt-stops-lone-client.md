# An imported receipt stopped a client that reached one node

Found by a model that tested the fixes of imports. A fix caused it, and no release had it.
The check of a pruned block needed f + 1 answers, although the network had had no recovery.

[`bugs/lost-import-below-current-one.md`](lost-import-below-current-one.md) has the fix and the test.
