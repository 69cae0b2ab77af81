# A full disk prevented the start that would free it

A model that tested storage, retention and clocks found it. With no free byte and `retention_hours` set, every start failed with `ENOSPC`.

**Cause.** A start wrote the index and the manifest before it deleted anything.

**Fix.** On a full volume, a start first replays without writing, and deletes its temporary files and the segments that retention allows. It then
records the first retained height, and starts as usual.

**Options.** A reserve file would not exist in a directory that is already full.

**Cost.** Such a start replays twice.

**Test.** `retention::start_with_a_retention_period_frees_a_volume_without_a_free_byte`.
