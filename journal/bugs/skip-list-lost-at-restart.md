# A power cut emptied the skip list

A model that read the runs on 150 machines found it. A restarted validator learns the list from its peers, so after a cut of all validators the same hostile leaders could stall again.

**Fix.** The vote log keeps the latest list. It is written with the next record, so it needs no sync of its own. A start broadcasts its entries as accusations, which expire when they would have.

**Options.** Storing every held accusation would keep one that a single peer has counted, which a restart must withdraw. Carrying the list over a handover was not built: indexes and views change there, and members approve each handover, so hostile ones cannot repeat it.

**Gain.** With 31 simulated validators under `split-vote-silent`, the p99 of the 16 s after a cut fell from 1.8, 2.3 and 1.8 s to 1.0 s in three seeds. An attack that starts at the cut costs what it did.

**Cost.** An honest proposer that was listed just before the cut stays listed too.

**Test.** `list_survives_two_power_cuts_of_all_validators`.
