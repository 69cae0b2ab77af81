# A proof of an earlier generation was not recovered from a damaged log

**Found by** a model that read release 0.5.0.

**Symptom.** After damage to `evidence.log`, it stayed in the quarantined copy.

**Cause.** It was verified in the signing domain of the latest generation.

**Fix.** Each epoch selects its own domain, as in replication.

**Test.** `proof_of_an_earlier_generation_is_recovered_from_a_damaged_log`.
