# A cut-off observer gave a removed member later transfers

A model that tested access limits found it. An observer that read a validator's archive knew the members only up to its stored height, but listed transfers up to the end of the archive. While its sources were cut off, a removed member's client read blocks from after its removal.

Listings, lookups, timestamps and the blocks that a validator sends to peers now end at the node's own stored height.
Reading the handovers from the archive was rejected, because it would add a second source of membership.

Cost: a node that is behind its archive answers `busy` for the blocks in between, until it has caught up.

Test: `observer_serves_no_archived_block_above_its_stored_height`.
