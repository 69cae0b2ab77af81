# A generation from backups readmitted a revoked client

A model that tested recoveries found it. Records were only in `documents/` of the data directories. When all were restored from backups, the older record applied again, and no step said so.

A validator now keeps its own member's record in its key directory too, and adds it to its documents at the start. The highest version spreads as usual.
If the key directory is an old backup as well, no machine knows of the revocation, so `recover install` tells each member to publish again.

| Option | Why not |
|---|---|
| Admit no client of a record from before the generation | It locks every bank out of the other validators during a disaster, until its admin key is at hand. |
| Keep every member's record in the key directory | Hostile members could then cause a synced write there each second, also while `backup_command` reads it. |
| Keep the records of next admin keys too | The validator itself would replay those of cancelled changes. |

Cost: one synced write in the key directory for each own record. A read-only key directory gets a warning.

Test: `key_directory_keeps_the_latest_own_record_for_a_restored_data_directory`.
