# An observer began no archive during an import

A model noted the lead while it read [a fix](step-one-defeats-empty-archive-check.md), and another confirmed it on real processes. Release 0.5.0 had no such wait.

**Symptom.** A new observer with `--import` uploaded nothing, and so could prune nothing, until the last file was stored. Years of history would have filled its disk.

**Cause.** An empty store waits for a current source, and the observer first asked its sources when it began to follow the log.

**Fix.** It asks them from its start, in a task of its own, because an import blocks its task while it reads. That covers `--to-height` too.

**Kept.** Without a current source, an import still begins no archive, because a recovery relies on an empty store staying empty. `archive upload` needs no source.

**A second fault.** A model that tested this passed `day-1`, `day-10` and `day-2`, as a shell sorts them. Retention now pruned past the gap, so the last file was skipped, as in release 0.5.0. Files are now imported by ascending height.

**Tests.** `observer_begins_its_archive_during_an_import` and `observer_imports_its_files_by_ascending_height`.
