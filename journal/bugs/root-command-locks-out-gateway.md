# A command as root kept an unprivileged gateway from starting

Found by a model that tested the fixes of the state file on real processes.

The first command created the new `KEY.state.network` with mode 0600, which the gateway's user could not read.

**Fix.** The marker has no secret, and gets mode 0644.

**Test.** `restored_backup_from_before_the_first_use_is_refused_on_another_network` checks the mode.
