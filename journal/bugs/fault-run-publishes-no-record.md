# The fault run published no member record

A model that ran `benchmark/fault_run` with 49 processes found it. Every other check passed.

**Cause.** Since `member publish` believes no `--node` about other validators, the runner's single node confirmed nothing. Nothing in CI runs that program.

**Fix.** It passes the node list. Its report also no longer crashes on a run without receipts.

**Test.** `test_member_publishes_its_record` runs that step on four validators.
