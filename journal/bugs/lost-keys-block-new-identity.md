# A member that had lost only its keys was never prepared

A model that tested [the fix for emptied id directories](read-only-key-directory-votes-twice.md) found it, and that fix caused it. The change that gives such a member a new identity waited for it without end.

**Cause.** The key directory is the default id directory, so the vote log counted as lost. Without a share, the member could not recover it.

**Fix.** Storing the share of an epoch that has not begun adopts the data directory's id, because no earlier vote can be repeated with that share. The test is `member_that_has_lost_its_id_files_too_receives_a_share_like_a_joiner`.
