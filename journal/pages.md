# The status page and the simulation report

Both pages showed data and left the conclusion to the reader, and some of the data misled. A stall read "5 of 5 required votes". A cut-off
validator blamed every bank. After a restart the rate read 44,547/s at a true 2,000. The report drew a latency of 0 ms for a design that never
finalized a block.

## Local or not

One validator cannot prove which side of a partition has the fault. Only the last option was built; the others were rejected by argument.

| Option | Result |
|---|---|
| Local if no peer is connected | Rejected. A firewall that drops packets leaves the connections open, and a site outage leaves the neighbours connected. |
| Local if no quorum answers | Rejected. That is also true of every real stall, when the names matter most. |
| Ask other banks' pages | Rejected. The HTTP port is not meant to be reachable by other members. |
| Local if more than half appear to have failed | Chosen. A stall begins at a third, so ordinary stalls keep their names. The page says "probably", and how to tell. |

The first version counted senders of invalid votes toward that half, so two attackers and two crashes among seven would have read as a local fault.

"In service" cannot select the banks to call during a stall, because nobody is in service then. The page uses the missing votes instead. A vote
does not count if its sender has ever sent an invalid one. Tracking validity per round would be exact for a repaired validator, but it would put
state into the tally for the sake of a page.

A run on two cores found that a killed validator is not always on the skip list: if its first turn comes after two missed heartbeats, it is skipped
as inactive instead. The page marks both kinds.

## The rate

The counter of transfers includes blocks that are fetched to catch up. Leaving them out would change a metric's meaning, so the page compares only
samples from one run in which the validator was always ready. Its window runs from one block to another, because a window between two polls can be
wrong by a whole block.

## The story

Every sentence is derived from the run's records, and none is written per scenario, so a searched strategy gets a story too. The coalition logs each
action with the member's own view. Sampling its counters when honest validators enter a view would have been less code, but a hostile leader often
acts before they enter. Only a report turns the log on, because it grows with the run.

If every promise without a violation were "held", a run with no block would keep most of them, so the page has a third result,
"untested". The first draft also quoted the whole `stall` message, whose seven validator states took 14 lines and hid the other promises.

The longest stall covers the whole run, unlike `max_block_gap_ms`, which starts at stabilization and so misses a partition. Two compared runs have
their own time axes: one pair lasted 70.5 s and 7.5 s, and a shared axis would have made the defended run unreadable.
