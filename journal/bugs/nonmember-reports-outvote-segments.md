# Reports under unused ids outvoted the members

A model that attacked the recovery's channel found it. Five such reports with false `segments` made every honest proposal unapprovable.

**Cause.** The votes on the segments and on the kept handover counted every report.

**Fix.** They count only the reports of members.

**Rejected.** Signing whole reports changes the channel's format. Whoever can edit the members' own reports can also delete them.

**Cost.** None.

**Test.** `reports_of_unused_ids_do_not_outvote_the_members` in `crates/morrow/tests/node/generations/procedure.rs`.
