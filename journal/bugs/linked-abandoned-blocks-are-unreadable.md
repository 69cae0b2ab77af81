# Linked abandoned blocks could not be read after a change of keys

A model that tested [a fix](abandonment-needs-double-space.md) found it on real processes. The documented export refused the certificates of the later key.

**Cause.** Only the segments got links, and the abandonment then removed their handovers from `epochs.log`.

**Fix.** That file gets a link too, before it is replaced.

**Test.** `linked_segments_keep_their_abandoned_handovers`.
