# A skip by release 0.4.1 hid an announcement

A model that tested [a fix](window-forgets-announcement-before-upgrade.md) found it on real processes. Only the conversion of format 6 marked a file that had skipped blocks. That entry has the correction and its test.
