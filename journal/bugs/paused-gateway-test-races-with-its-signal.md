# A test released the write lock before its gateway had stopped

A model that ran CI found it. `file_is_not_paid_while_an_id_of_a_killed_or_paused_gateway_without_its_attempt_log_is_valid` failed once, because the paused gateway held the state file's write lock.

**Cause, inferred from that error.** The test sent SIGSTOP and released its own lock at once. A signal stops the threads some time later, so the gateway took the lock and stopped with it. That a suspended writer blocks others is a known issue, and not the subject of this test.

**Fix.** Both tests of that file wait until the gateway has stopped or exited. No limit or assertion changed.
