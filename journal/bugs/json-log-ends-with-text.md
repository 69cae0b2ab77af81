# A JSON log ended with plain text

A model that tested the operator's procedures found it in release 0.3.0. The line with the cause of an exit was not JSON.

## Cause

The final error and panics were printed without regard to the log format.

## Fix and options

With `--log-format json`, both are events of level ERROR. They bypass the log queue, whose thread may have ended.

## Cost

A program that passes that flag and searches for `error: ` must read `message` instead.

## Test

`json_log_reports_the_cause_of_an_exit_as_json`.
