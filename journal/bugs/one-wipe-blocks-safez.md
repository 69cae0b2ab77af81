# One wipe made `/safez` fail for good

Found by a model that tested the fixes of `/safez`.
Under retention, a wiped validator lacked the index of pruned senders, so the new gate refused every further wipe. It now [fetches that index](wipes-refuse-keys.md). The test is `new_key_pays_after_every_validator_was_wiped_with_pruned_history`.
