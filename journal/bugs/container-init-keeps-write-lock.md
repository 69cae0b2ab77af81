# A container's stopped process 1 keeps the write lock

A model that tested a fix found it on real processes. **This is open.** Linux ignores the timer's signal for that process, and only one outside its namespace can kill it.

[The entry of that fix](suspended-writer-blocks-gateway.md) has the details and the tests.
