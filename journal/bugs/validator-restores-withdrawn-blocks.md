# A rebuild of the manifest took withdrawn blocks back

A model that tested the clients found it, on a validator and on an observer. After the loss of the first page of a generation's first segment and of `manifest`, the node served the withdrawn blocks, and signed `expired` for paid transfers.

**Cause.** Only the `Truncation` frame in that page voided the withdrawn frames, and a start checked only the last header.

**Fix.** A replay that may have missed such a frame splits the held blocks at broken links, and verifies the highest header of each run under the trust table. A binary search finds where a failing run leaves the log, because kept blocks link to withdrawn ones.
Those heights leave the catalog and the index, and no frame is deleted. Withdrawn blocks above every valid one are left to the abandonment, which asks for consent and archives them.
A damaged block that returns without a link to its successor is verified too.

**Rejected.** A second copy of the frame would not help directories that 0.5.0 has moved. Timestamps cannot replace certificates, because withdrawn blocks can be dated later.

**Cost.** After a generation, a rebuild reads each header above the lowest kept height once more.

**Test.** `no_lost_page_of_the_generation_brings_an_abandoned_block_back` in `crates/morrow-recovery/tests/stored_blocks.rs`. It zeroes each page in turn, with no manifest, an old one and the current one.
