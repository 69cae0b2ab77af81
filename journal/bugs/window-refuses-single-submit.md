# `submit --reference` could not pay with a reference window

A model that tested payments found it by reading.

**Cause.** A window needs a creation time, and `--created` required `--file`.

**Fix.** One transfer takes `--created` too.

**Test.** `window_requires_a_recent_creation_time_from_every_process`.
