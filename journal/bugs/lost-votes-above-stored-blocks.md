# A finalization without its data stopped blocks for ever

Found by a model that tested the operator's procedures, on release 0.3.0.

## How it showed

The only backup had a vote log that was 2 s newer than its segments, or the only survivor was still catching up. After `--accept-lost-votes` no block followed, and nothing said why.

## Cause

Every validator adopted the highest finalization, and waited for proposals and batches that no longer existed.

## Fix

`/readyz`, the log and the status name the view and the last height. `--discard-above-height` then lets a quorum resume from that height in a recovery view.
The flag has no effect at another durable height, while a sequenced block awaits its certificate, or while peers supply the next block.

A survivor can have sequenced an acknowledged block without learning its certificate. Peers got only the highest finalization, and so could not sequence that block.
A stalled validator now sends the lower finalization, and stalled peers accept it, so the block becomes durable before anything is discarded.

## Options

Discarding under `--accept-lost-votes` alone, or after a timeout, needs no further step. But a finalized block may have receipts, and its holder may only be slow or down.
With at most f intact validators nobody can prove otherwise, so the members must name the height.

## Cost

One more joint restart in this case. The discarded blocks are lost, as they were before.

## Test

`finalized_blocks_without_data_are_reported_and_discarded_only_on_request` in `crates/morrow-core/tests/scripted/recovery.rs`.
