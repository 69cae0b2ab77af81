# A generation from old backups silently brought back a replaced admin key

A model that tested the operator's tools found it. A report had the handover that replaced the key, and a quorum approved without a flag.

**Cause.** [The check for removed members](generation-restores-removed-members.md) compared only identity keys.

**Fix.** It compares admin keys too. A fresh key from an offline ceremony is still exempt, because that ceremony may replace any key, and its admins approve each card.

**Test.** `approver_with_evidence_of_a_replaced_admin_key_refuses_the_earlier_one`.
