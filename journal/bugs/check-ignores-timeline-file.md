# `--check` passed a configuration that cannot start

A model that tested the operator's procedures found it in release 0.3.0. With `timeline_file` in a read-only directory, the check
succeeded and the start failed.

## Cause

The check did not look at that setting.

## Fix and options

It asks whether the directory is writable, and applies the writer's rule for existing files. It also refuses two listeners on one
address. Creating the file would rotate the timeline of a running validator. A reload ignores both settings, and already warns
that they need a restart.

## Cost

None.

## Test

`check_refuses_an_unusable_timeline_file_and_conflicting_listeners`.
