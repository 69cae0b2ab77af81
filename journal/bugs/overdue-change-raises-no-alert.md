# An approved change that waited for a member raised no alert

A model that followed the manual found it. The gauges and the status page described only packages, and a package exists only once every member is ready. A failed backup or a missing record stalled a change without `MorrowChangeOverdue`.

They now also cover each approved change in the documents that has no package, with the members that are not ready. The replicator copies that list at each update, because the documents' lock is held during writes, and `/metrics` must answer while the disk stalls.

Test: `new_admin_key_must_sign_the_member_record_before_the_handover`.
