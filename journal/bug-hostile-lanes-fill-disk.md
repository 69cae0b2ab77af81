# Hostile lanes can fill every disk (open)

A model that compared the documents with the promises found it. Members can fill the data budget with valid transfers, about ten times the reference load.
Nothing is pruned by default, so each validator stops at `disk_stop_mib`, and stays stopped. It was reproduced only in storage, on a small simulated disk.

**Cause.** There are no fees, and an ordered transfer must be kept until the operator's retention period ends.

**Why it is open.** A hostile lane's transfers are as valid as a busy bank's. While validators keep every block and order at any positive rate, a finite disk fills.
Each way out breaks a promise, so none was built:

| Option | What it breaks |
|---|---|
| Prune by default, or when space is low | A flood could then erase acknowledged blocks on every validator at once. |
| Refuse batches when space is low | Payments stop just as they do now. |
| Stop lending unused rate when space is low | A third of the lanes keep a third of the budget, so this only delays the stop, and it throttles honest banks. |

**What changed.** The documented remedy now works: a start with `retention_hours` needs no free space (`bug-full-disk-refuses-retention.md`).

**Test.** `retention::known_issue_flood_of_one_lane_fills_the_disk_without_retention` is expected to fail.
