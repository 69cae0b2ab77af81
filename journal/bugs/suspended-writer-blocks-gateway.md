# A stopped process kept a gateway from paying

A model that read the journal of release 0.5.0 found it. **It is fixed for Morrow's processes, and open for other programs.**

**Cause.** A gateway pays without the state file's write lock, but keeps at most about 500,000 unstored payments. Release 0.5.0 deleted the timer that killed a command which was stopped with that lock.

**Fix.** The timer is back, also for a second gateway. It runs only in a transaction beside a running gateway, and the process postpones it while it runs. It waits 30 s instead of 3 s, so up to about 16,000 payments a second see no delay.

| Rejected option | Why |
|---|---|
| The timer sends SIGCONT, and the process stops itself after the transaction | It would stop again after the user's own SIGCONT, and does not thaw a container. |
| The gateway writes its changes to a second file | Every read of the engine would need a second index, and other processes would need to merge it after a kill. |

**Open.** A transaction of another program, such as `sqlite3`, still holds the lock for as long as it likes. The documented backup only reads.
A model that tested the fix found that Linux ignores the timer's signal for a container's process 1. It now gets SIGCONT instead, and exits by itself. That thaws no paused container, whose process 1 only another namespace can kill, so the manual still asks for an init.
Running each command as the child of its own init would close that, but would change which process every container's signals reach. It is not built.

**Cost.** Such a process dies, and must be run again. Each of its commits beside a gateway starts a thread.

**Test.** `command_that_is_stopped_in_a_transaction_delays_no_payment`, `process_1_that_is_stopped_in_a_transaction_delays_no_payment`, and the expected failure `known_issue_foreign_write_lock_delays_no_job_after_a_million_changes`.
