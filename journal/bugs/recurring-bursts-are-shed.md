# Recurring bursts were shed

Found by a model that tested the new shedding rule on real processes.
Bursts at 75% of the capacity lost 8 to 19% of their transfers, all of which 0.3.0 acknowledged. No release had this bug.

## Causes

The first fix of [the overload test](overload-test-fails-under-load.md) added one for a growing period and for the first shrinking one, and subtracted one for others. It ignored sizes, so the count rose from burst to burst.
Counting only new peaks left the finder's script failing in 3 of 10 runs, with 666 to 3,208 of 42,000 transfers `unknown`. Printing the client's state twice a second showed two more causes.

1. **The samples missed the pauses.** Only a block's first receipt samples the backlog, and a client with nothing pending gets none. The count kept its value across a backlog of zero,
   and bursts whose phase drifted against the blocks looked like steady growth.
2. **Shedding sustained itself.** Shed transfers count as growth, although the next pause would have drained them.

The opposite fault existed too. Three periods without a peak reset the count, so an overload whose bursts were 5 s apart was never shed, and its latency grew without bound.

## Fix

The backlog cannot tell pauses of the load from uneven blocks, but the submissions can. A load that drains never waits for longer than one of its pauses. Both clients now measure those pauses,
and add twice the longest recent one to the wait after which a transfer is shed. A period in which a transfer has waited for a whole period no longer counts toward a reset.

| In the client's model | Before | After |
|---|---|---|
| Bursts 1.1 s apart at 75% of the capacity | 13,817 of 59,040 shed | None |
| Bursts 1 s apart at 150%, an excess of 40,000 | 77,080 shed | 37,050 |
| Bursts 5 s apart at 150%, for 40 s | None shed, slowest receipt after 25 s | 32,910 shed, 10 s |

The finder's script was lost. A rebuilt one with four patterns of bursts failed in 4 of 8 runs before the fix, and in 3 of 16 after it. Those three ran at one moment beside an overloaded network of 31 validators,
and their receipts took 7 to 9 s instead of about 2 s, so the capacity was probably below the load for a while.

Two options were rejected without being built. A reset whenever nothing waits would also end the shedding of a real overload after each large block.
A longer fixed wait would add itself to the latency of every overload.

## Cost

After a pause, an overload is shed at a wait of up to 7.4 s instead of 200 ms, which fades within 29 s. A first burst that lasts over 4 s still looks like an overload, as in 0.3.0.

## Tests

`recurring_bursts_that_drain_are_not_shed`, `bursts_out_of_phase_with_the_blocks_are_not_shed`, `bursts_that_drain_do_not_prolong_an_overload` and `overload_in_bursts_is_shed` in `morrow-client`,
and `test_overload.py` in Python.

The first version of the fix counted tags, which do not start at 0 for each bank. `steady_load_has_no_pause_whatever_its_first_tag_is` covers that.
