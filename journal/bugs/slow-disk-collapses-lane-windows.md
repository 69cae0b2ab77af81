# One slow disk made every lane refuse an ordinary load

Found by a model that tested the new [congestion window](slow-validators-leave-no-outcome.md) on real processes. No release had this bug.
With one of four validators down and syncs of 1.7 s on another, 21,574 of 30,000 transfers were shed.

## Cause

The window took every late block for a queue. Less data does not shorten a sync, so it stayed at its minimum.

## Fix

A window shrinks only after a sign of a queue that involves no disk: slow probes to f + 1 peers, or slow checks of votes.
At first one slow probe sufficed, and the same model brought the collapse back with one delayed link.
A threshold above the lowest recent delay was rejected, because empty blocks need no sync of batches, and would keep that minimum low.

## Cost

Full links of at most f validators narrow no window, so those that [every block needs](large-memos-unanswered.md) report their queue themselves. A busy processor beside a slow disk still causes the refusals.

## Test

`slow_syncs_do_not_narrow_the_window` in `morrow-core`.
