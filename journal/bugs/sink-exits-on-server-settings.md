# Ordinary settings and transient errors of PostgreSQL ended the sink

Models that tested the sink noted these, and each repeated with PostgreSQL 15. None lost or repeated a row.

| Trigger | Cause | Fix |
|---|---|---|
| A pause beyond `idle_in_transaction_session_timeout`. The 3rd and the 13th pause ended the sink in two runs. | The error 25P03 was no outage. Usually the closed connection is seen first. | It is retried, like 25P04 of PostgreSQL 17. |
| A table's file is missing for a moment. | Class 58 was no outage. | It is retried until `--timeout`. |
| Two first sinks start with `default_transaction_isolation = serializable`. | The check after the schema's lock used an earlier snapshot. | Each transaction is `READ COMMITTED`. The cursor's lock orders them. |
| The role may not call `pg_terminate_backend`. | PostgreSQL checks that right even if no row matches. | The sink then ends no session. |

The error for a URL with `sslmode=verify-full` now names the flag that replaces it.

**Cost.** Permanent damage to the server's storage ends the sink only after `--timeout`.

**Tests.** `test_transient_errors_of_the_server_are_retried`, `test_two_first_sinks_start_under_serializable_isolation` and `test_role_that_may_end_no_session_can_run_the_sink`.

**Unchanged.** A deadline after the year 9999 fails in a driver that converts it to Python's `datetime`. Clamping it would make the table differ from the log, so the guide names the range.
