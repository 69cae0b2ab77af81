# The overload benchmark allowed a drain of 12 s

Found by a model that read the history of the tests. `benchmark/plans/overload.toml` first allowed 6 s for the last outcomes, and was then eased to 12 s.

## Cause

Clients shed too late, probably for the reasons in [slow validators](slow-validators-leave-no-outcome.md). That is not proven for 150 machines.

## State

The plan needs those machines. It has not been rerun, so it still has 12 s. The first limit now has a test on one machine instead.

## Test

`budget-overload.toml` in `morrow-sim` offers 1.5 times the data budget of 16 validators for 30 s, and requires every outcome within 6 s of the end. With seeds 1 to 3, the slowest receipt took 4.1 s.
It fails without shedding, with 21,350 transfers unanswered. Release 0.3.0 passes it too, so it guards the limit and does not show the cause.
Five variants also passed on both: 31 validators, twice the budget, slower processors, and links of 64 and 40 Mbit/s.
