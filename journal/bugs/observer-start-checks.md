# An observer lacked two safeguards of a start

## How it showed

Models noted both while reading the code. `observe` died of SIGTERM while it opened its data, and accepted more clients than its limit on open files could serve.

## Cause

The signal handler was installed after the data was open, as in the gateway. Only validators called `check_client_count`.

## Fix

During the start of either service, a task ends the process at a stop signal, with the exit code of an ordinary stop. Only installing the handler earlier would have ignored the signal while a disk hangs.
The observer also checks its client count.

## Cost

An observer with too low a limit no longer starts, and names the limit that it needs.

## Test

`stop_signal_ends_a_blocked_start_cleanly` and `limit_on_open_files_must_cover_every_listed_client` in `morrow`.
