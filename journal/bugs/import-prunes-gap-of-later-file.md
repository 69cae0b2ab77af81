# An import prunes the heights of a later file

A model that tested the archive fixes found it on real processes. An observer with retention imported days 1, 10 and 2 in that order, and had pruned over day 2 before it read that file. It now takes the files by ascending height.

[The entry of its family](import-begins-no-archive.md) has the fix and its tests.
