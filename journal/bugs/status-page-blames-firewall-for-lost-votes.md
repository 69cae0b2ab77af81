# The status page blamed the firewall when the network needed a generation

**Found by** a model that followed the manual of release 0.5.0 on real processes, with a browser.

**Symptom.** Two of four validators ran on copied data. Their pages said "Probably local", and advised checking outgoing traffic.

**Cause.** The report had only the short reason for not being ready, and the page never read `needs_generation`.

**Fix.** The report has the full reason of `/readyz`. The page diagnoses lost votes and missing final blocks as network-wide, and lists the banks that say that they cannot vote.

**Test.** Page test `test_known_causes_name_their_banks`.
