# Postponed requests could block the fetch of a finalized batch

A model that read the fetcher of 0.3.0 suspected that unanswerable requests could use up the limit of 32 open requests for each peer.

## What was refuted

Requests that nobody answers move on to other peers, and so free their slots. In a scripted run, five hostile lanes each hid a chain of 48 batches and invented 48 ancestors. The victim's receipt took under a second, also before any change.

## Cause

A request whose next attempt was *postponed* kept its slots. While the memory pool is full, all requests but those of the next block are postponed, and only that block frees the pool.
With 32 such requests at each holder, nobody was asked for the finalized batch. The validator then depended on a download, which needs a quorum without it.

Only a unit test showed this. On real processes it needs 160 MiB of unordered batches and over 32 missing ones for each holder, which was not built.

## Fix

An attempt stops counting when the next one is due, whether or not that is sent. It costs nothing.

## Tests

`postponed_requests_do_not_block_another_request` and `unanswerable_requests_for_invented_ancestors_do_not_delay_the_real_ones` in `morrow-core`.
