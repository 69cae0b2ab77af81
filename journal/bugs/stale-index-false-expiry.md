# A stale index entry gave a false `expired`

Found by a model that tested the operator's tools on 0.3.0.
The cache of block heads checked no height on a hit, so a lookup could search the wrong block. Every head is now compared with its entry, as for [a foreign index](foreign-index-false-expiry.md). The finder's script passes, and the cache has no test of its own.
