# Listed observers confirmed a false `expired`

A model that tested the client libraries and the observer found it in release 0.3.0.

## How it showed

Two hostile observers were listed under the indexes 0 and 1, and reported those indexes. Over a third of the lookups of a paid transfer ended as `expired`, in both clients.

## Cause

A claim was attributed by the index in the node list, checked only against an unsigned field of the same node's answer. Counts of listings and height bounds used the same check.

## Fix

A validator signs each expiry, each count, and a status over the client's nonce, with its identity key. Clients count distinct keys of current members, and addresses and indexes no longer matter. The signature covers the claim itself, so a relayed one is still that member's word about that transfer.

- One signature covers all expiries of a stream message. One for each would cost a client 50 verifications for every expired transfer at 150 members.
- A range that takes several pages counts only if one key signed all of them. Otherwise a hostile signer could supply the one false page of an honest member's total.
- `Client::new` gets a `Network`, which has no identity keys. A new parameter would break every application, so `GetHandover` for epoch 0 returns genesis, and the network id verifies it.
- Marking observers in the node list was rejected. It relies on the operator, and does nothing for `--node`.

## Cost

The API has new fields, and `GetStatusRequest` is no longer empty. Validators of 0.3.0 sign nothing, so a new client gets `unknown` from them instead of `expired`. The trusted validator needs no signature.

## Test

`signature_of_another_key_or_transfer_confirms_no_expiry` and `nodes_without_a_member_key_confirm_no_list_and_no_height` in `crates/morrow-client/tests/client/membership.rs`, and `test_node_without_a_member_key_does_not_confirm_an_expiry` in Python.
