# PING acknowledgements flooded the gateway's log

A model that tested the clients and connectors found it in release 0.3.0. One connection without a token wrote about 15 MiB a
second.

## Cause

h2 warns of each unexpected acknowledgement, and the default level passed warnings of libraries.

## Fix and options

The gateway shares the validator's log filter, which passes them only at the debug level. It needed no change of its own.

## Cost

Warnings of libraries need `--log-level debug`.

## Test

`libraries_log_only_for_debugging`.
