# An archive's withdrawn blocks kept its other blocks from the predecessors

A model that tested a fix found it on real processes. `reconcile` stopped at the first state file, and now gives each the kept blocks.

[The entry of that fix](withdrawn-tail-fails-reconcile.md) has the details and the tests.
