# A reload installed a certificate that no client accepts

A model that tested the operator's procedures found it in release 0.3.0. SIGHUP applied an expired or `CA:TRUE` server certificate
and reported success.

## Cause

Only `--check` looked at those properties.

## Fix and options

The reload of validators and observers refuses a certificate that is new and outside its validity period, or that introduces
`CA:TRUE`.

Running all of `--check` would be wrong: an unchanged, expired certificate or a missing `client_members` entry would then fail the
reload that removes a client, and keep that client admitted. `CA:TRUE` at a start stays a warning, because only some TLS libraries
refuse it.

## Cost

A certificate cannot be installed before its validity begins.

## Test

`reload_keeps_a_working_server_certificate`.
