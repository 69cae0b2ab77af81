# A lagging node ended the check for an announcement

A model that tested [a fix](window-forgets-announcement-before-upgrade.md) found it on real processes. A node that had not reached the announcement counted as having none, and the mark was cleared for good. That entry has the correction and its test.
