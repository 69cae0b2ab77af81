# A returning validator fetches missed proposals one at a time

Found by a model that tested 20,000 simulated seeds on 6157799. **This bug is open**, and has not been run on real processes.
`morrow sim run --scenario hostile-outages --seed 170002823 --validators 10` breaks P4 with `lane-starved`, also on 8ac27be.

## Cause

While one honest validator is cut off for 12 s, the coalition lets about 350 blocks finalize without making them durable. The returning validator can download only durable blocks.
It asks for the other proposals one parent after another, which takes 20 s, and every receipt needs its vote.

## Fix

None was tried. One request for a range of ancestors should remove the round trips.

## Test

None yet. That seed passes on cc60f6d by chance. On 369ce0d, its scenario from `--print-scenario` fails with 9 of the seeds 1 to 60, among them 1.
