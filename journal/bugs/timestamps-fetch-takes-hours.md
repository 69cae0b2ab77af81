# A wiped validator fetches old timestamps for hours (open)

**Found by** a model that read the journal of release 0.5.0.

**Symptom.** By calculation, ten years of one-second blocks take 2.7 to 11 hours. Meanwhile `/safez` fails for a validator without an archive, and for the next wipe in a small network. No answer is wrong.

**Cause.** A peer sends 256 KiB/s of such pages to all members together, and f + 1 peers must send the same 2.5 GB.

**Options.** None was built. A higher rate would come from the link's share of honest lanes. Differences in place of timestamps, or digests from all peers but one, would need a new peer protocol.
[The archive's entry](../archive-store.md) has the options for a validator with an archive, which already waits for nothing old.

**Test.** The expected failure `known_issue_timestamps_of_ten_years_are_fetched_within_an_hour` calculates that time from the rate.
