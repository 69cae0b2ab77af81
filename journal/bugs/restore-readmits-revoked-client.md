# A generation from backups readmitted a revoked client

A model that tested recoveries found it. Records were only in `documents/` of the data directories. When all were restored from backups, the older record applied again, and no step said so.

A validator now keeps each member's record in its id directory too, which is the key directory by default, and adds them to its documents at the start. The highest version spreads as usual.
If the key directory is an old backup as well, no machine knows of the revocation, so `recover install` tells each member to publish again.

| Option | Why not |
|---|---|
| Admit no client of a record from before the generation | It locks every bank out of the other validators during a disaster, until its admin key is at hand. |
| Keep only the own member's record | My first fix, because hostile members could otherwise cause a synced write each second. It [failed for an absent member](absent-member-readmits-revoked-client.md). |
| Keep the records of next admin keys too | The validator itself would replay those of cancelled changes. |

Cost: synced writes in that directory, at most one a minute for each other member. The first fix always used the key directory, and so only warned if that was read-only; `id_directory_keeps_the_records_for_a_read_only_key_directory` tests that case.

Open: if every id directory is restored too, a revoked certificate has access until its member publishes again. Every machine then has the same bytes as in a network whose member never revoked it, so only the first option above could refuse it.

Test: `key_directory_keeps_the_latest_record_for_a_restored_data_directory`. The expected failure `known_issue_replaced_record_does_not_return_with_a_restored_key_directory` shows the restored case.
