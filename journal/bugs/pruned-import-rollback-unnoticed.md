# A rollback of a pruned, imported block went unnoticed

A model that read the journal found it. Release 0.4.0 compared the timestamps of pruned blocks from which a state file had imported payments, and 0.5.0 had deleted that. After an undeclared rollback of a quorum, such a payment stayed acknowledged.

**Fix.** The comparison is back. If too few members answer, the block stays listed for the next one, so that a client with one node can still pay.

**Cost.** One request to each node for each such block, once.

**Test.** `rollback_is_noticed_after_an_import_or_a_later_generation`.
