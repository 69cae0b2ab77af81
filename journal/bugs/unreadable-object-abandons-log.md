# One unreadable object left only the advice to abandon the archive

A model that attacked [the previous fix](damaged-last-object-abandons-log.md) found it, with `EIO` in the latest object.

**Cause.** Every failed read counted as an outage of the store.

**Fix.** As in a scrub, an object is damaged if the store refuses it twice, and answers another request after each refusal. Its heights still need `--abandon-archived-up-to`.

**Cost.** None.

**Test.** `unreadable_object_costs_only_its_own_blocks` and `failed_request_is_not_taken_for_damage` in `crates/morrow-archive/tests/object_store/restore.rs`.
