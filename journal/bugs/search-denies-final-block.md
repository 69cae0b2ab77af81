# A search denied a block that the log had

A model that checked a recorded history found it. A gateway whose first validator lagged answered 202 for a final block.

**Cause.** One node's header counted as the end of the log.

**Fix.** Before it denies a position, the search reads a quorum's height, and fetches that header if it is higher. Without a quorum it fails, and the gateway answers 503.

**Cost.** A gateway or `receipt --sequence` that lists fewer than a quorum of validators can no longer say that a position is beyond the log.

**Test.** `search_denies_no_block_on_the_word_of_a_lagging_node`.
