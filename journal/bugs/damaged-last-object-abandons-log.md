# One altered byte made a recovery abandon the archived log

A model that tested recoveries found it. With a damaged latest object, `recover prepare` restored nothing, and advised removing `[archive]`. The generation then kept no block.

**Cause.** The restoration tried only the highest covered height, and damage had the same advice as an outage.

**Fix.** It restores the latest run of intact blocks that holds a whole duplicate window. If the store lists or has covered later heights, it refuses without `--abandon-archived-up-to`. A failed request is never taken for damage.

**Rejected.** Storing the intact blocks above a hole in their window would make a generation that can order no block.

**Cost.** A new flag.

**Test.** `damaged_object_costs_only_the_blocks_from_its_own_on_and_is_reported` in `crates/morrow-archive/tests/object_store/restore.rs`.
