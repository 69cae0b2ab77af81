# A restored directory stayed readable by all users

A model that tried public bug reports of other systems found it. After a start on a directory with default modes, it and its sender files kept them.

**Cause.** The list of storage's file names lacked the sender index, `epochs.log` and quarantined logs, so the directory looked shared.

**Fix.** The list has those names, and `lost+found` no longer makes a directory shared.

**Options.** Restricting every file would change files that belong to other programs.

**Cost.** None.

**Test.** `every_kind_of_storage_file_and_its_directory_become_private`.
