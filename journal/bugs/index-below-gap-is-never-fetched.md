# The sender index below a shared gap was never fetched

A model suspected it from the code, and another proved it on real processes. All four validators lacked the index of some pruned heights. One was wiped, fetched only the part above that gap, and passed
`/safez?operation=restart`. Its peers then failed plain `/safez` for good. One had failed it even before, because it alone held four heights at the gap's lower edge.

**Cause.** The download, `lacks_sender_index` and the exemption in `find_copy_shortage` each assumed that an index is one range.

**Fix.** All three use `find_indexed_heights`, which returns every height that enough peers claim. A download takes the highest such range of a gap.

**Options.** A random range would let f liars and one honest holder delay the upper part, which payments need first.

**Cost.** A recovery also downloads the lower parts.

**Tests.** Core `index_below_a_shared_gap_must_be_fetched` and `wipe_ignores_the_heights_at_a_shared_gap_that_no_peer_can_fetch`.
