# A short read error let retention prune blocks that were never uploaded

**Found by** a model that tested the archive of release 0.5.0 on real processes.

**Symptom.** A sector failed for 3 s during the upload of a backlog. Its eight blocks were pruned, and no node had them.

**Cause.** A failed read removes a block from the held heights, and retention protected only those.

**Fix.** Retention also protects the heights that were once stored, or that unread frames may hold, until they are uploaded and indexed. The archive's repair asks peers for them meanwhile. After an hour the node logs their heights, and stops waiting.

**Rejected.** Listing them for the uploader would stop it at the first one. A timeout in block time would expire at once when a validator catches up.

**Cost.** A bad sector can delay pruning for an hour of one run. A start on a full disk prunes nothing above an unreadable block that the archive lacks.

**Test.** Storage `unreadable_block_awaits_its_upload` and `unreadable_block_delays_pruning_only_until_the_timeout`.
