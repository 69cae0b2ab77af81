# An export refused a height that was reported as durable

A model that tested the clients and connectors found it. On an overloaded machine, 7 of 94 exports of the height from `GetStatus` failed.

**Cause.** A height is durable once a quorum has stored it, which can precede this validator's own write of the block.

**Fix.** The export waits up to 5 s, the limit for a sync, for a requested height.

**Options.** Reporting the local height instead would change the meaning of `durable_height`.

**Cost.** A height that does not exist is refused 5 s later.

**Test.** `export_waits_for_a_block_that_is_not_yet_written`.
