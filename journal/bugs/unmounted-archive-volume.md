# A node uploaded below the empty mount point of its archive

**Found by** a model that tested the archive of release 0.5.0 on real processes.

**Symptom.** It began a second archive there, and pruned. After the mount, over 100 blocks were missing.

**Cause.** The guard tested only that the directory existed, and a mount point always does.

**Fix.** The file `archive-directory` in the data directory records that the directory has had objects. Writes then fail while it has no generation's directory. Reads go on, so the loss is reported.

**Rejected.** The key directory may be read-only.

**Cost.** After a real loss of every object, the operator deletes that file.

**Open.** A node that has also lost its data directory cannot tell an unmounted volume from a new archive. It uploads below the mount point, and prunes those blocks.

**Test.** Node `directory_that_has_lost_every_object_is_refused_until_the_marker_is_deleted`. The expected failure `known_issue_unmounted_volume_is_refused_after_a_wipe_of_the_data_directory` shows what stays open.
