# A second upgrade voided the vote logs of validators that had returned to 0.5.0

A model that tested the core found it on real processes. More than f validators went back to 0.5.0, each by a wipe. A later upgrade by a joint restart voided their intact vote logs, and the network halted.

**Cause.** Release 0.5.0 renews the directory id, but leaves the [vote serial](../vote-serial.md) of the first upgrade. Its log has no serial, so it looked older than the last vote.

**Fix.** The nonce of an id now starts with eight fixed bytes. An id without them in the id directory is from an earlier release, and this release replaces it before its first vote.
If that id is also later than the recorded serial, a log without a serial is judged by the ids alone, as in a first upgrade.

| Option | Why not |
|---|---|
| Compare only the times of the id and the serial | A clean stop of this release also renews the id after the last vote. A `cp` of an old `votes.log` would then pass. |
| Store the id's nonce in the serial file | Each renewal would need a third write, and a crash between them would excuse any old log. |
| A longer id file | Release 0.5.0 must still read it. |

**Test.** `vote_serial_from_before_a_return_to_an_earlier_release_voids_no_log`.
