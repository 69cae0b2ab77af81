# A forged block stops an archive for good

A model that tested the operator's tools found it on real processes. After a repair had stored a block that retired shares had forged, the true neighbor counted as a fork. Reads, uploads and retention stopped, also after a restart. A repair now takes no such block from a peer.

[The entry of its family](archive-repair-stores-forged-blocks.md) has the fix and its tests.
