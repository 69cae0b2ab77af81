# Full disks stopped coded batches before whole ones

A model that tested large networks found it by reading. 91 of 150 validators with free space make a batch available, but 96 must forward its shards, and a full disk forwarded none. In between, busy lanes stalled, and no validator reported a lack of storage.

**Fix.** A validator with a full disk forwards its shard, which needs no disk. It no longer assembles batches, or full disks would go on filling. It fetches each once it is available, as it does with whole batches.

**Options.** Reporting a lack of storage below 96 would also stop the lanes that can work. An owner that stops coding needs 149 copies of its upload.

**Test.** `full_disks_forward_shards_and_store_only_available_batches`.
