# A removed member's `expired` counted under a borrowed index

A model that tested the client libraries and the observer found it in release 0.3.0.

## How it showed

With `--node` URLs, a removed member reported the index of member 1. Together with one hostile member, it made about half of the calls say `expired` for a paid transfer.

## Cause

`identify_nodes` built a node list from the indexes that the nodes reported, and dropped the real member 1 as a duplicate.

## Fix

A `--node` no longer gets a member id. `Client::from_connectors` numbers its connections by position, and [signatures](observer-index-false-expiry.md) attribute each claim. `Input::Expiry` tells the submitter the member apart from the connection.

Giving `--node` claims no weight at all would also be safe, but would leave such a client unable to learn of any expiry.

## Cost

None beyond that of the signatures.

## Test

`signature_of_another_key_or_transfer_confirms_no_expiry` and `joiners_confirm_an_expiry_at_any_position_of_an_unindexed_list` in `crates/morrow-client/tests/client/membership.rs`.
