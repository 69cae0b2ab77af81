# A killed conversion left copies of the state file

Found by a model that tested upgrades. Three kills during the conversion of a file of release 0.2.0 left three partial databases and their journals. The conversion that then succeeded removed none.

## Cause

Formats 1 to 3 are converted in a temporary file, which only its own process removed. Its random name did not show which state file it belonged to.

## Fix

The name is `.STATE.conversion-` and six random characters. A conversion holds the state file's lock exclusively, so the next process that gets that lock removes such files. No payment has used one, because the rename comes first. A failure to remove one is only logged.

## Options

- Removing every `.tmp*` file could hit the running conversion of another key, or another program's file. So the copies that earlier releases have left stay.
- With a fixed name, two processes that lock different files, as after a deletion of the lock file, could rename each other's incomplete database over the state file.

## Cost

One more listing of the directory when the file is opened.

## Test

`next_run_removes_only_its_own_files_of_a_killed_conversion`. On real processes, three kills and one complete run left no copy, and all 300,006 entries.
