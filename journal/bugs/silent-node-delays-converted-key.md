# A silent node delayed each start of a converted key

A model that tested [a fix](window-forgets-announcement-before-upgrade.md) found it on real processes. The check waited 20 s for every node of a short list. That entry has the correction and its test.
