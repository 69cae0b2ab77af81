# An upgrade that was due during a recovery of release 0.4.1 halted the network

A model that tested upgrades found it. Three of four members resumed with `--accept-lost-votes` after the activation time. All switched a few blocks later, and none voted, because the log listed a recovery.

**Cause.** The check read only the last block. It ran at the start, before any block listed the recovery, and 0.4.1 keeps a result for a minute.

**Fix.** Before the handover, the check also fails while the vote log is lost or copied, or has a recovery view above the last block. Release 0.4.1 repeats a failed check every 5 s.

**Options.** Refusing lost votes after the handover too would strand a wiped member, because only peers of the new protocol can confirm its votes.

**Cost.** A wiped member is not prepared until it votes again.

**Tests.** `vote_log_is_refused_from_its_loss_until_a_block_follows_the_recovery` and `check_refuses_lost_votes_and_an_unfinished_resharing`.
