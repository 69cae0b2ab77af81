# An approval checked only the longest part of the sender index

A model that attacked the fixes of release 0.5.1 found it on real processes. After one lost file, a false copy passed, and a reference was paid twice. [Every part now counts](sender-index-union-omits-key.md).

**Test.** `every_part_of_the_index_and_every_unindexed_block_refutes_a_false_copy`.
