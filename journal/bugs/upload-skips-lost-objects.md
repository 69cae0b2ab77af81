# `archive upload` reported success without restoring a lost object

**Found by** a model that tested the archive of release 0.5.0 on real processes.

**Symptom.** The command printed heights that included a deleted object, and wrote nothing.

**Cause.** It skipped whatever the coverage listed.

**Fix.** It reads every object at the file's heights first, and prints only those heights. It fails if one is still absent afterwards.

**Cost.** A repeated upload downloads the objects that it skips.

**Test.** Archive `verification_shows_an_upload_which_heights_are_lost`.
