# A generation from backups readmitted a revoked client

A model that tested recoveries found it. Records were only in `documents/` of the data directories. When all were restored from backups, the older record applied again, and no step said so.

A validator now keeps each member's record in its id directory too, which is the key directory by default, and adds them to its documents at the start. The highest version spreads as usual.

| Option | Why not |
|---|---|
| Keep only the own member's record | My first fix, because hostile members could otherwise cause a synced write each second. It [failed for an absent member](absent-member-readmits-revoked-client.md). |
| Keep the records of next admin keys too | The validator itself would replay those of cancelled changes. |

Cost: synced writes in that directory, at most one a minute for each other member. The first fix always used the key directory, and so only warned if that was read-only; `id_directory_keeps_the_records_for_a_read_only_key_directory` tests that case.

## If every id directory is restored too

Every machine then has the same bytes as in a network whose member never revoked the certificate. So the only fix refuses both: **a record from before the latest generation admits no client.** Its version shows that, because a version is at least the block time at which its epoch began.
`member publish` does not carry such a record's certificates over without `--client`, and `member list` and the validators' logs name it.

A model that attacked this showed that the validators still admitted the certificate during the recovery's steps, before the generation. So a validator that starts without its votes also admits no record's clients until it is ready, which takes a quorum that has kept its state.

I first rejected that for its cost. But the manual already required the publication, a quorum has its admin keys at hand, and payers stop until they have reconciled anyway.

| Option | Why not |
|---|---|
| Refuse only after a restore of the id directory | A validator cannot recognize a consistent backup of both directories. |
| Still admit the clients at their own member's validator | One validator serves the whole log. |
| Let `recover approve` sign the record again | It would sign the restored one. |

Cost: after every generation, also one that loses nothing, a bank reaches only the validators that list it in `api.tls.clients`, until it has published. The same holds at a restored validator until it is ready. A network that has had a generation must publish before its upgrade.

Tests: `key_directory_keeps_the_latest_record_for_a_restored_data_directory`, and `revoked_client_does_not_return_with_backups_of_every_directory` on real processes, which replaces an expected failure.
