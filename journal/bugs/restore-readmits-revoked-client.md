# A generation from backups readmitted a revoked client

A model that tested recoveries found it. Records were only in `documents/` of the data directories. When all were restored from backups, the older record applied again, and no step said so.

A validator now keeps each member's record in its key directory too, and adds them to its documents at the start. The highest version spreads as usual.
If the key directory is an old backup as well, no machine knows of the revocation, so `recover install` tells each member to publish again.

| Option | Why not |
|---|---|
| Admit no client of a record from before the generation | It locks every bank out of the other validators during a disaster, until its admin key is at hand. |
| Keep only the own member's record | My first fix, because hostile members could otherwise cause a synced write each second. It [failed for an absent member](absent-member-readmits-revoked-client.md). |
| Keep the records of next admin keys too | The validator itself would replay those of cancelled changes. |

Cost: synced writes in the key directory, at most one a minute for each other member. A read-only key directory gets a warning.

Open: if the key directories are restored too, or are read-only, a revoked certificate has access until its member publishes again.

Test: `key_directory_keeps_the_latest_record_for_a_restored_data_directory`. The expected failure `known_issue_replaced_record_does_not_return_with_a_restored_key_directory` shows the restored case.
