# Port 99999 and a closed standard output

A model that tested the clients and connectors found it in release 0.3.0.

## How it showed

A node URL with port 99999 was accepted. `submit` with a closed standard output exited with 0.

## Cause

The URL parser reports an invalid port as absent. Rust's runtime opens `/dev/null` on a closed descriptor before `main`.

## Fix

`Connector::new` refuses the port. The closed output is still open: `main` cannot tell it from a deliberate `/dev/null`, and a check before `main` needs unsafe code.

## Cost

None.

## Test

`port_above_65535_is_refused`, and the expected failure `known_issue_closed_standard_output_is_an_error`.
