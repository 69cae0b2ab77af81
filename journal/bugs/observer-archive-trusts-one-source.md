# An observer repairs its archive from one source

A model that tested the operator's tools found it on real processes. One source with a quorum of retired shares could put forged blocks into an observer's archive, which then answered `expired` for a paid transfer. Observers now follow the validators' rule for retired keys.

[The entry of its family](archive-repair-stores-forged-blocks.md) has the fix and its tests.
