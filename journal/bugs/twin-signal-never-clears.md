# A stopped twin's alerts never cleared

A model that tested the operator's procedures found it in release 0.3.0. 75 s after the twin was stopped, both metrics still
reported it and `/safez` failed.

## Cause

Three flags were set by evidence of a twin, and nothing reset them while the process stayed in its epoch.

## Fix and options

Each flag is now a time, and counts for 60 s. A proof names a run id, so peers can repeat it without end, and counting repeats would
keep the alert on. A process therefore draws a new run id once a proof of 20 s or more is repeated. Only a twin that still runs can sign for that one.

## Cost

The signals clear about a minute after the twin stops. A twin that reaches no peer for a minute is not reported. While one runs, the log repeats its error every 20 s.

## Test

`twin_is_reported_for_as_long_as_it_runs` and `restart_replaces_the_connection_and_only_a_return_is_a_twin`.
