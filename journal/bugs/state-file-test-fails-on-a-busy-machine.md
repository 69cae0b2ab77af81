# A test of the state file failed on a busy machine

Found by a model that tested its fixes of payments at a load average of 400.

## How it showed

`start_after_a_kill_reads_little_of_the_state_file` saw a gateway read 25 MB, with a state file of 16 MB.
With six copies of the test on two shared cores, two failed in the same way.

## Cause

The test assumed that `submit` had read the log past its 30,000 payments. On a starved network, `submit` stops waiting for the next block, warns, and exits with 0.
The first gateway then read the remaining blocks, and left 6 to 8 MB in the write-ahead log when it was killed. The second had to read that, which is correct.

## Fix

The test runs `reconcile` after `submit`, as the warning says. Its workload and its limit are the same.

## Cost

None. Of six further copies on those two cores, five passed. In the sixth, `submit` reached its timeout before the measurement began, as it had once before the change.
