# `max_outage_seconds` counts a stall before a restart (open)

A model that attacked the fixes of release 0.5.1 found it on real processes. If more than f validators restart during a stall that is longer than the setting, blocks wait for `confirm-time`. The manual had denied that, and now says so.

**Cause.** A start measures from its last block, because nothing stores the time that the previous run had witnessed. Storing it periodically is left to try.

**Test.** `known_issue_restart_during_a_stall_needs_no_confirmation`.
