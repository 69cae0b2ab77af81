# A late header let a restored validator erase its current share

A model that tested the fixes of key erasure found it, on real processes. A recovery abandoned epoch 1, and the new branch reshared into another epoch 1. A member then restored a data directory of the abandoned one.
With 1.5 s of delay on its uplink, it erased its only current share before it exited. If release 0.3.0 had made the recovery, it needed no delay, because that release records none in its blocks.

**Cause.** The [earlier fix](abandoned-epoch-erases-current-share.md) took 10Δ without a conflicting header as agreement. Every other message names only the number of its epoch.

**Fix.** The epoch status has the digest of the sender's configuration, if it votes with a share of it. An erasure needs that digest from a quorum, and depends on no timeout.
A member that still waits repeats its status with a flag, and its peers answer. Departed members and joiners use the same evidence.

| Option | Why not |
|---|---|
| Wait for a header that fits the log | Peers send headers only after a recorded recovery, and a fork of 0.3.0 shows no conflict. |
| Wait for a vote that verifies under the epoch's keys | Members without a share, departed members and joiners verify no votes. |
| Fetch each peer's handover | It needs no new field, but one whole configuration from each peer at every restart. |
| Put the digest in each health claim | It enlarges regular traffic, and does not reach departed members. |

**Cost.** Each status has up to 34 more bytes, and each handover or restart after epoch 0 adds a few statuses for each peer. The wait of 10Δ after a restart is gone.
A member still erases a current share if a quorum is hostile or was restored with both the data and the keys of the abandoned epoch.

**Tests.** Core `restored_epoch_erases_no_share_while_no_peer_names_its_configuration` and `member_repeats_its_status_until_it_has_erased_and_then_only_answers`.
