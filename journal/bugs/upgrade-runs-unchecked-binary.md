# A validator switched to the next binary on an outdated check

A model that read the upgrade's code found it. A result counted for a minute, or for an hour at a member that learned of the change only with its handover. A binary that would refuse the log ran anyway, and the earlier one cannot return after that.

**Fix.** The monitor discards every result when the epoch's protocol version changes, so the switch waits for a check of the log up to the handover.

**Cost.** The pause of an upgrade grows by one check, which unseals the keys.

**Open.** Releases 0.4.1 and 0.5.0 keep their monitors; see [the pending upgrade](pending-upgrade-halts-recovered-log.md) for what the check does about that.

**SIGHUP** between `exec` and the new binary's handler ended the process. I first believed that only an ignored signal survives `exec`, which needs unsafe code. The signal mask survives too, so the validator blocks SIGHUP before the switch, and the next binary unblocks it and reloads. A wrapper script must keep the mask.

**Tests.** `check_is_repeated_at_the_handover` and `sighup_before_the_next_binary_has_a_handler_reloads_it`.
