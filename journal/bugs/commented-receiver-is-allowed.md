# A row of `--allowed-receivers` that was commented out still permitted its receiver

Found by a model that tested release 0.5.0 on real processes.

## How it showed

The row `# Closed Bank,ADDRESS` let `submit` pay that address.

## Cause

The marker was part of the name, which is ignored. Only payment files were checked for comments.

## Fix

The list gets the same check, and is refused with the line.

## Options

Skipping the row would guess, because a name can start with `#`.

## Test

`commented_row_of_the_allowed_receivers_permits_nothing` in `crates/morrow/tests/node/payments/files.rs`.
