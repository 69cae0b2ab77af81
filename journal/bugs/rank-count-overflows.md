# The rank count overflowed

A model that read the core found it. With `guard_committee_size` 63 and 382 validators, 128 members had 256 ranks, which is 0 in a byte. No command wrote such a genesis file, but validators accepted one.

**Fix.** A committee has at most 127 members. Refusing the file would have stopped such a network, and a wider rank changes the protocol. No command sets a size above 62, so that validators of 0.5.0 count the same ranks.

**Test.** `rank_count_never_falls_as_the_parameter_rises`.
