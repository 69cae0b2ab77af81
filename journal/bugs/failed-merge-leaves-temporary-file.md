# A failed merge left its temporary file

A model saw it once, and another proved it on real processes by damaging an input of the merge. The file, which can reach the size of the merged run, stayed until the next start.

**Cause.** Only a failed download deleted its temporary file.

**Fix.** `Run::create` does so for every writer. It has no cost.

**Test.** `senders::failed_merge_leaves_no_temporary_file`.
