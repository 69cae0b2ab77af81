# A joiner logged an error of its backup

**Found by** a model that tested a change of members, once.

**Cause.** A backup waits until the share of the current epoch loads, and logs that as an error. A joiner that starts before its epoch, or is still catching up with it, has no such share.

**Fix.** It waits silently until the log admits it. The change itself runs its first backup.

**Test.** Morrow `joiner_awaits_its_epoch_for_a_backup_without_an_error`.
