# A passing read error at a start voided an intact vote log

**Found by** a model that tested the operator's tools on real processes.

**Symptom.** Two of four validators started once while `votes.log` or an id file gave `EIO`. Every file was readable afterwards, but the network needed a generation.

**Cause.** An unreadable file counted as a damaged one, and the start stored that conclusion.

**Fix.** The start reads those files strictly, and waits for them as for a busy port: it retries for 15 s, and then exits with 75. A log that is missing or marked as lost needs no such proof.
A first version made only two of the reads strict. A model showed that errors which began between them still voided the log, when the start compared its generation. So the rule is now a property of the validator's disk, and covers every read of that file.

**Rejected.** Recovering in memory while the files stay untouched would heal a bad sector without an operator. But a start rewrites the log and the vote serial before it knows whether peers can help, and a serial that replaces an unreadable one would make an outdated log look current.

**Cost.** A bad sector in one of those files keeps the validator down until it is started with `--recover`.

**Tests.** Morrow `read_errors_at_a_start_void_no_vote_log_without_recover`, and storage `no_step_of_a_start_takes_an_unreadable_vote_log_for_a_lost_one`.
