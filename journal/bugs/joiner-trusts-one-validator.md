# A restored joiner took one validator for a quorum

A model that tested the ceremony and changes of members found it in release 0.3.0.

## How it showed

A joiner had written its card with one `--node`, which later missed the handover. After a restore, its `finish` created an empty vote log although it had voted.

## Cause

`fetch_confirmed_epoch` waited for a quorum of the list, which was one of one, and did not check who answered.

## Fix

`finish` calls `Client::has_epoch_started`, which uses the clients' [proof of the epoch](short-list-false-expiry.md). One verified handover shows that the change is active, even in a halted network. Only a ready quorum of the members shows that it is not.

## Cost

A joiner needs API access to n - f members for its first `finish`, and the network must be running. `finish` waits up to 10 s for that, and can be repeated.

## Test

`only_a_ready_quorum_shows_that_an_epoch_has_not_started` in `crates/morrow-client/tests/client/membership.rs`.
