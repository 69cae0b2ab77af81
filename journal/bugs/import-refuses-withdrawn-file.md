# An import stops at a withdrawn file

A model that tested the operator's tools found it on real processes. `observe --import` exited at a file whose blocks a generation had all withdrawn. It now passes such a file.

[The entry of its family](upload-stops-at-withdrawn-blocks.md) has the fix and its tests.
