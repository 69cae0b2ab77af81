# A container's stopped process 1 keeps the write lock

A model that tested a fix found it on real processes. **It is fixed for SIGSTOP, and open for a paused container.** Linux ignores the timer's SIGKILL for that process, so the timer resumes it instead, and it exits.

[The entry of that fix](suspended-writer-blocks-gateway.md) has the details and the tests.
