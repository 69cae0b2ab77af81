# A converted copy that reached few nodes paid past the cutover

A model that tested [a fix](window-forgets-announcement-before-upgrade.md) found it on real processes. Nodes that did not answer counted as having no announcement. That entry has the correction and its test.
