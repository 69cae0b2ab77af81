# Hostile lanes can fill every disk (narrowed)

A model that compared the documents with the promises found it. Members can fill the data budget with valid transfers, about ten times the reference load.
Nothing is pruned by default, so each validator stopped at `disk_stop_mib`, and stayed stopped. It was reproduced only in storage, on a small simulated disk.

**Cause.** There are no fees, and an ordered transfer must be kept until the operator's retention period ends.

**Why it is open.** A hostile lane's transfers are as valid as a busy bank's. While validators keep every block and order at any positive rate, a finite disk fills.
49 of 150 lanes are guaranteed 21 MB/s of the default budget. Large transfers with random memos store nearly all of that, which is 1.8 TB a day that no compression shrinks.
Each way out breaks a promise, so none of these was built:

| Option | What it breaks |
|---|---|
| Prune by default, or when space is low | A flood could then erase acknowledged blocks on every validator at once. |
| Prune when space is low, but only verified blocks of an archive | It helps only nodes with an archive, whose operators can set a period without any loss. With one shared bucket, a flood would leave a single copy against the operator's setting. |
| A storage quota for each lane | A quota that never refills stops an honest bank for good. One that refills is a rate cap, which admins can already set, and any positive rate fills the disk. |
| Stop lending unused rate when space is low | A third of the lanes keep a third of the budget, so this only delays the stop, and it throttles honest banks. |

**What changed.** The documented remedy now works: a start with `retention_hours` needs no free space (`bugs/full-disk-refuses-retention.md`).

A validator also no longer runs into the stop. From 1 GiB above it, or 2% of a small volume, it refuses submissions, drops live batches, is not ready, and tells its peers not to count it as in service.
Once too many disks are that full for a batch to become available, blocks are empty. Payments still stop, but reads, retention and a change that caps the lane need no batches, and payments resume by themselves once there is space.

It still stores what the others order without it, so the smallest disks can reach the stop. Empty blocks also use up the reserve in the end. The cost is that a validator leaves service up to 1 GiB earlier.

**Tests.** `full_disks_store_no_new_transfer_and_resume_with_more_space` and `validator_with_the_only_full_disk_follows_the_log` in `morrow-core`.
No protocol keeps every valid transfer on a finite disk, and a default period would delete history unasked. So a new installation must now choose `retention_hours`, where `inf` keeps all.
The ceremony writes `require_retention`, so an earlier configuration only warns, and an upgrade starts unattended. The first attempt took a never used data directory for a new installation.
`dkg rehearse` then had to write `retention_hours`, which broke every script that adds that key.
The tests are `new_installation_must_choose_a_retention_and_an_existing_one_still_starts` and `retention::flood_of_one_lane_fills_no_disk_with_a_retention_period`.

## Slowing the flood: built, and reverted

The stop cannot be prevented, but its time need not be the attacker's choice. With 1 TB free, the default budget left 6 to 13 hours, and a cap on a lane needs a quorum of banks.

**Attempt.** Commit 415a4db3 has it. `SpacePacer` lets half of the usable space fill at any rate. It releases the other half with a half-life of one day, and the released space sets the rate of all lanes at that validator.
The limit is a feedback on the measured space, so it needs no model of pruning or of the bytes that a cost stands for. Lanes share the lower rate by weight, as they share a grant.
No message carries it. A limited validator reports late, so a lane slows down exactly when its batches cannot become available without such validators.

| Option | Verdict |
|---|---|
| A rate of the free space divided by a day | It would limit every network whose retention keeps a nearly full disk steady, and every benchmark on a small disk. |
| The same, only below the warning level | The flood keeps 90% of the volume, and a steady disk at 91% is limited for no reason. |
| Broadcast the limit, and obey the (f + 1)-th lowest | Hostile validators and one honest small disk could slow the whole network. It also needs a new peer protocol. |
| Limit only the lanes that flood | Nothing tells them from a busy bank. Shares by weight already leave a small lane untouched. |

Four real validators had 40 MB volumes and a data budget of 1 MB/s. One ran `saturate-lanes`, beside 10 honest transfers a second. One run each:

| | Payments | Free space |
|---|---|---|
| Without it | Stopped after 75 s | 1.3 MB |
| With it | All 1,600 of 174 s were acknowledged, with a p99 of 1.1 to 1.4 s | 17.9 MB, falling by 16 KB/s, which is the least rate |

By calculation, 150 validators with 1 TB free would have had about two days.

**Why it was reverted.** It [throttled honest traffic beside half-empty disks](one-paced-disk-throttles-network.md), and let hostile members slow the whole network. That is worse than the bug.
The expected failure `known_issue_flood_of_one_lane_fills_no_disk_without_retention` stays.
