# An unreachable observer delayed every proof of the epoch

A model that tested the new proof of the epoch found it before the release.

## How it showed

A gateway listed four validators and an observer. While the observer and one validator were silent, it was not ready, and lookups got 503.

## Cause

Three ready members are no quorum of five listed nodes, so each [proof](short-list-false-expiry.md) waited 5 s for the other two again.

## Fix

A node whose status requests have gone unanswered for 5 s is still asked, but no longer awaited. That lapses after 10 s without a request, so an old outage excuses no node. Neither is a node awaited that has failed or is not ready, or whose latest status took over 1 s: one that always answered after 4 s delayed every proof. The Python client has the same memory. More than a third of the whole list must still confirm.

## Cost

The first one or two proofs of a process or of an outage still wait. No rule can avoid that: until they time out, silent nodes look like the slower honest majority beside a hostile quorum of an old epoch.

## Test

`silent_addresses_delay_only_the_first_proofs` and `late_nodes_delay_only_the_first_proof` in `crates/morrow-client/tests/client/membership.rs`, and the latter in Python.
`known_issue_first_proof_does_not_wait_for_silent_addresses` is expected to fail.
