# An observer that was catching up reported that it was ready

A model that tested the clients and connectors found it in release 0.3.0.

## How it showed

With its clock 120 s behind block time, a new observer was ready at height 43 of 248, and said `not_yet_known` for a paid transfer.

## Cause

Any block that was not old by the local clock counted as the end of the log.

## Fix

Whenever blocks start to arrive, the observer asks its sources for their heights, ignores the highest third, and is not ready below the next. Refusing blocks from the future would keep it unready for as long as block time is ahead.

## Cost

Readiness can come 2 s later if a source is silent. A sole source can withhold it by overstating its height.

## Test

`test_recent_block_below_the_sources_height_is_not_ready` in `python/tests/test_observer.py`.
