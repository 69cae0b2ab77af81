# Request trailers took memory outside every quota

Found by a model that tested the core and the validator's API.
A client sent 460 trailer fields on each of 16,000 failed calls whose results it did not read. Memory grew by 1,019 MiB while 413 MiB were charged.

## Cause

h2 discards the data of a stream whose request body was dropped, but queues its decoded trailers until the stream ends.

## Fix

No service reads request trailers. The [header filter](header-table-retains-frames.md) applies them to its table, and gives h2 an empty DATA frame that ends the stream. The same calls now take 83 MiB.

Closing the connection would break HTTP clients that send trailers to the gateway. Empty trailers would still cost memory, because h2 sizes each header map by the preceding ones.
The fix has no cost beyond that of the filter.

## Test

`trailers_only_end_their_stream_and_update_the_table` in `morrow-service`.
