# A gateway reported ready on a halted network

A model that tested earlier leads found it. A gateway was paused, missed the last blocks before a halt, and resumed 20 s later.
Its `/readyz` then succeeded for about 7 s.

## Cause

Once the follower had a head, it took every later header as new, whatever its age.

## Fix and options

A header is new if the local clock shows it to be recent. For a wrong local clock, it is also new if it follows a new head that is
not overdue, or if it is above an end of the log that was just fetched.

Requiring only a recent previous read was rejected: after a pause, the second page of old blocks follows the first at once.

## Cost

With a wrong local clock, a gateway needs one more block to become ready after a halt. One whose every page takes longer than
the limit on a block's delay stays unready, where it used to be ready for a few seconds after each page.

## Test

`block_that_was_missed_during_a_pause_is_not_new`.
