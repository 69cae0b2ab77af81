# A first start before the mount disabled the guard of an archive

A model that tested [the guard](unmounted-archive-volume.md) found it. At each later unmount, the node uploaded below the mount point.

**Cause.** The node had left `new-archive` there, which overrode its record of earlier uploads.

**Fix.** Only the operator's empty file overrides that record. The test is `first_start_before_the_mount_permits_no_upload_after_a_later_unmount`.
