# An id volume that was mounted late ended the service

A model that tested the core noted the lead. If `id-directory` linked into a volume that was not mounted yet, the validator exited with 1, after which the systemd unit does not restart it.

**Cause.** Every unusable id directory counted as a fault of the configuration.

**Fix.** A link without a target is an unavailable dependency, so the start retries, and then exits with a code that the unit restarts. A configured path that does not exist still exits with 1, because it may be mistyped.

**Test.** `start_waits_for_the_target_of_the_id_directory_link`.
