# A node uploaded below the empty mount point of its archive

**Found by** a model that tested the archive of release 0.5.0 on real processes.

**Symptom.** It began a second archive there, and pruned. After the mount, over 100 blocks were missing.

**Cause.** The guard tested only that the directory existed, and a mount point always does.

**First fix.** The file `archive-directory` in the data directory recorded that the directory has had objects. A wipe lost that file, and the node again uploaded below the mount point.

**Fix.** Writes need positive evidence: a generation's directory, the operator's file `new-archive`, or the file `awaits-first-upload`, which the node creates with a new archive key. It deletes both once there are objects.
At first they were one file. A model then showed that a first start before the mount left it below the mount point, so the node's own file no longer overrides the record of an upload.
A record of another path permits a new archive too. It is in the data directory, and beside the key if possible, because a first version refused a wipe that came with a new URL. Reads [fail too](unmounted-archive-answers-pruned.md).

**Rejected.** Relying on the record in the key directory, which may be read-only, and is lost with the machine. Refusing an old key with an empty data directory, without the new file, would stop a node that is wiped before its first upload.

**Cost.** After a real loss of every object, or with a supplied key and an empty directory, the operator creates `new-archive`.

**Limit.** A node that has also lost its archive key is a new node, and begins an archive wherever its URL points.

**Test.** Node `directory_that_has_lost_every_object_is_refused_until_it_is_marked_as_new` and `unmounted_volume_is_refused_after_a_wipe_of_the_data_directory`.
