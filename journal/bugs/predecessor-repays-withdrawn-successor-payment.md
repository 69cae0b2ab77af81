# A generation revived a replaced key, which repeated its successor's withdrawn payment

Found by a model that tested recoveries on real processes. Block time was ahead and passed a cutover, and the successor paid. A generation started before the cutover, and the old key paid the repeat. The withdrawn transfer was ordered once its time came.

**Cause.** Only the successor's state file kept the withdrawn id, and the old key's retirement depended on its cursor, which the generation rewinds.

**Fix.** A state file that had passed its cutover stays retired. Its cursor is stored before a successor pays, so a kill cannot lose that. As for any withdrawn id, a copy that has never read those blocks cannot know of it.

**Option (reasoned).** Copying the successor's withdrawn ids into the old key's file would stop only those references, but would miss the ids of the successor's other state files.

**Cost.** Neither key pays until block time reaches the cutover again.

**Test.** `key_stays_retired_when_a_generation_starts_before_its_cutover`.
