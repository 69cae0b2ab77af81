# A generation from old backups brought back removed members

**Found by** a model that read the journal of release 0.5.0.

**Symptom.** After a replacement, three members were restored from earlier backups. They approved the old members, although the channel had the report of the joiner, and their genesis file had the later key.

**Cause.** `approve` compared the proposal only with the kept block and its own share.

**Fix.** It verifies every handover in the reports and in its own data, and takes the trust table of the genesis file. It refuses a member or an identity key that the latest of them has removed. If only a row of the table shows the change, its members are unknown, so it refuses too. `--allow-removed-members` overrides both.

**Rejected.** A node list can be any subset of the members, so it proves no removal. Refusing every retired key would also stop a generation that only abandons a refresh.

**Limit.** If every file precedes the change, the files equal those of a network that failed before it. Only the admins can then know.

**Test.** `approver_with_evidence_of_a_removal_refuses_the_earlier_members`. `known_issue_key_backups_from_before_a_handover_resume_no_retired_shares` shows the limit.
