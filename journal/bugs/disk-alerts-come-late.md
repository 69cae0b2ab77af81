# Two disk alerts came too late or never

A model that compared the documents with the code found the first, and another suspected the second.

| Alert | Cause | Fix |
|---|---|---|
| `MorrowDiskNearlyFull` | It fired at 2% free, where a volume of up to 12.5 GiB already stops. A high `limits.disk_stop_mib` stopped a validator before it. | It fires 2% above the new metric `morrow_disk_stop_bytes`. A higher constant would have ignored that setting. |
| `MorrowDamagedBlocks` | Damage that a start found was only logged. Counting it is not enough, because `increase` misses a counter that starts above 0. | The start counts it, and any count fires in a process's first hour. |

**Cost.** The first alert comes up to 256 MiB earlier by default.

**Tests.** `metrics_show_the_stop_threshold_and_the_damage_that_a_start_finds`, and a case for each in `deploy/alerts.test.yml`.
