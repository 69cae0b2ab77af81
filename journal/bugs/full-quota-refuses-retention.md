# A full quota prevented the start that would free it

A model suspected it from the code, and another proved it on real processes, with a preloaded library that returns `EDQUOT` above a total size. With `retention_hours` set, the start exited at its first write.

**Cause.** A start [deletes before it writes](full-disk-refuses-retention.md) only if `fstatvfs` reports a full volume, and that call ignores a user's quota.

**Fix.** After `EDQUOT`, the start runs once more, as on a full volume. The first attempt is to it what a crash would be.

**Options.** `quotactl` would also give an early warning, but needs unsafe code and does not work on network file systems.

**Cost.** Such a start replays three times. A quota still stops a running validator without a warning.

**Test.** `retention::start_with_a_retention_period_frees_a_full_quota`.
