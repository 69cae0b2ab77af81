# An export without a range failed after a recovery

A model that tested the operator's procedures found it. A validator whose blocks began at height 111 could not be exported without `--from-height`.

**Cause.** The default was the first retained height, which ignores a leading gap.

**Fix.** The default is the lowest block that is stored or was just found damaged.

**Options.** The first attempt used the lowest intact block. An existing test showed that the export then silently left out a damaged first block.

**Cost.** None.

**Test.** `export_skips_a_leading_gap_and_fill_refuses_a_pruned_one`.

**During a backfill** such an export has every block that the directory holds, but not the whole history. It now warns, and names the absent heights. The directory does not record whether peers still have them, so a refusal would bring the bug back.
