# A backup blocked `submit`

## How it showed

A model that tested payments and the gateway found it. With no gateway running, a payment during `VACUUM INTO` failed after 30 s.

## Cause

The last process returned the file to rollback mode, and leaving that mode has to wait for every reader.

## Fix

The file stays in write-ahead mode. Rollback mode had also shown that a log beside a restored copy is foreign. The application id in the header now
says whether the file is open, and the lock file says whether the header must say so. A closed header beside such a lock file is a restored copy.

## Options

Copying the file and renaming the copy over it would leave the reader on the old inode, from where it could delete the new log.

## Cost

A few syncs at each start and exit, in place of those of the mode changes. A new or restored file is in rollback mode until its first use.

## Test

`reader_of_a_closed_file_blocks_no_payment`. It fails with the fix switched off.
