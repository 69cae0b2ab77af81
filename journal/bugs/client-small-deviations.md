# Port 99999 and a closed standard output

A model that tested the clients and connectors found it in release 0.3.0.

## How it showed

A node URL with port 99999 was accepted. `submit` with a closed standard output exited with 0.

## Cause

The URL parser reports an invalid port as absent. Rust's runtime opens `/dev/null` on a closed descriptor before `main`.

## Fix

`Connector::new` refuses the port. `main` cannot tell a closed output from a deliberate `/dev/null`, so on Linux an entry in `.init_array` records it earlier, and each write of a result then fails.

## Cost

One unsafe attribute.

## Test

`port_above_65535_is_refused` and `closed_standard_output_is_an_error`.
