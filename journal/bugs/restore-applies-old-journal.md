# A stale rollback journal damaged a restored file

## How it showed

A model that tested payments and the gateway found it. A command was killed while it changed the journal mode, and the file was then restored as
documented.

## Cause

SQLite rolled the old first page and length back onto the new file.

## Fix

The mode now changes only at the first use. A journal of that size beside a file of format 4 or later is deleted, because the file is valid in either
mode. The documented restore removes it too.

## Options

A larger journal is kept, and so is one beside format 3, because it may be needed to undo a transaction of that very file.

## Test

`rollback_journal_of_a_replaced_file_is_not_applied`. It fails with the fix switched off.
