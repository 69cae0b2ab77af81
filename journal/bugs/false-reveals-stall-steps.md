# Invalid reveals multiplied the CPU time of every honest `step`

A model that tested the [fix for retracted reveals](false-claim-retracts-reveal.md) found it before the release. One hostile member wrote 3.9 MB of invalid shares of one dealing,
and each honest `step` then needed 9 to 18 s instead of 0.33 s.

## Cause

Each entry cost a multiplication, and did so again after every message that the step signed.

## Fix

Only the first entry for a dealing in each reveal counts, and only if a transcript has that dealing. Each verdict is cached. No later message can make either rule ignore a reveal that has counted.

## Cost and limits

Hostile members that are in a transcript can still spread their entries over many dealings or files. By calculation, that adds up to 9 s per hostile member to a step, and names that member.
Any fixed limit on an author's entries would let it retract a valid one again.

## Test

`reveal_is_checked_only_for_its_first_share_of_a_proposed_dealing`.
