# A gateway that failed to start turned the window on for a running one

Found by a model that tested release 0.5.0 on real processes.

## How it showed

A second gateway with `--reference-window` exited because a file was missing. The running one then refused every request without `created_at`.

## Cause

The window was stored in the shared state file before the policy was loaded and the port was bound.

## Fix

It is stored last.

## Test

`gateway_that_fails_to_start_sets_no_window`.
