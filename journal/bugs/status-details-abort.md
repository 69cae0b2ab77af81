# One response header aborted every Rust client

A model that tested the client libraries and the observer found it in release 0.3.0.

## How it showed

One listed node answered with `grpc-status-details-bin: !`. `submit`, `follow`, `status`, the observer and the gateway all died of SIGABRT.

## Cause

tonic 0.14 decodes that field with `expect`, and release builds abort on a panic.

## Fix

`FilteredChannel` removes the field from headers and trailers before tonic reads them. Every connection comes from `Connector`, which returns only such channels. A patched tonic would not reach applications that use the published crate.

## Cost

`Connector::open_channel` returns a `ValidatorClient<FilteredChannel>`. The API never used status details.

## Test

`status_details_that_are_not_base64_are_an_ordinary_error` in `crates/morrow-client/tests/client/malformed_responses.rs`.
