# A returning validator replaced a newer member record

A model that tested generations found it. After three of four disks were lost, a member's new record got version 1. The fourth validator returned with version 2 from before the loss, which spread, and readmitted a revoked client.

The version counted only what a quorum still held. It now starts at the time of the epoch's handover, which for a generation is its `min_timestamp_ms`.
[The replay of a cancelled change's record](cancelled-change-record-is-replayed.md) has the same fix, and lists the options.

Test: `record_version_exceeds_those_of_every_earlier_epoch_and_generation`.
