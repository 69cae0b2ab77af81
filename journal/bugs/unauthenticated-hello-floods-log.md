# A stranger could fill the log's disk

Found by a model that tested limits and access control, on 0.3.0.
500 TLS hellos with a long, illegal server name wrote 172 MiB of warnings, and a full volume stopped the validator.

## Cause

Every library's warnings reached the log. rustls quotes the whole name, once for each hello.

## Fix

Libraries now log only with `--log-level debug`, in every command. The failures that matter reach Morrow's own code as errors, which it logs or counts.
A limit on rate and length was rejected: the line would still be formatted, on the thread that serves peers. The cost is that a library's warning takes a restart at that level to see.

## Tests

`libraries_log_only_for_debugging` in `morrow-service`.
