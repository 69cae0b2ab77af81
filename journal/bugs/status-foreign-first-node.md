# `status` gave up at a node of another network

A model that tested the client libraries and the observer found it in release 0.3.0.

## How it showed

With such a node first in the list, `status` failed although three members followed.

## Cause

The first answer's network id was checked before the survey that skips such nodes.

## Fix

A foreign answer now leads to that survey, and is an error only if no current node answers.

## Cost

None.

## Test

`status_passes_over_a_node_of_another_network` in `crates/morrow/tests/node/client_connections.rs`.
