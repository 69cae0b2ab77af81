# A gateway with a key in a token died of SIGSEGV when it stopped

Found by a model that tested SoftHSM on real processes. With 64 sessions, 15 of 40 stops after a cancelled batch crashed. No payment was lost.

**Cause.** `exit` ran the exit handlers of the module and of OpenSSL while a thread was still signing.

**Fix.** A process that has loaded a module ends with `_exit`. Joining the threads was rejected, because a token can hang.

**Cost.** A module gets no notice of the exit, as after a kill.

**Test.** `process_with_a_token_runs_no_exit_handlers`.
