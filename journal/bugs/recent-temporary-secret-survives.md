# An erasure left a recent temporary copy of a secret

**Found by** a model that tested power cuts with release 0.5.0.

**Cause.** A running command may still write a file that is younger than 60 s, so the erasure skips it. Nothing returned to it before the next epoch or start.

**Fix.** The validator looks for such files every 2 s.

**Test.** Node `temporary_copy_that_is_too_recent_for_an_erasure_is_erased_later`.
