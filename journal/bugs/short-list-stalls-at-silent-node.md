# A gateway with a short list stalled at a silent node

Found by a model that tested the clients and connectors.

## How it showed

A gateway listed five of seven validators, and one hung. `/readyz` failed for 7 s of every 22 s.

## Cause

No listing can succeed then, so the gateway downloads blocks. Every 10 s it stopped that to try a listing, which waited 10 s for the silent node.

## Fix

The attempts run in a task of their own, and the download ends only once one succeeds. A list with fewer nodes than a quorum no longer waits for confirmations that cannot count.

## Cost

With exactly a quorum listed, the first listing of a process still waits for the silent node.

## Test

`failing_listing_does_not_interrupt_the_download_of_blocks`.
