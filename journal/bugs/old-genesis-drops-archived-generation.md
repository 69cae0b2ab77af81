# An old genesis file made a recovery abandon an archived generation

A model that followed up on leads found it. Members restored `genesis.json` from before a generation, and the next recovery silently withdrew every block since, although all archives had them.

**Cause.** `recover prepare` read only the prefixes of the generations in that file.

**Fix.** It lists the store's root, and refuses if an unknown generation has objects. Those of another network do not count, nor those that precede the file's latest generation, which are a rival's that it has replaced.
The manual adds `genesis.json` to the backup.

**Rejected.** Requiring a coverage with the member's own signature would miss a lost archive key. The generation's document is not uploaded, because every ledger, observer and payer has it.

**Cost.** `prepare` needs permission to list the archive's root.

**Test.** `generation_that_the_genesis_file_lacks_is_found` in `crates/morrow-archive/tests/object_store/restore.rs`.
