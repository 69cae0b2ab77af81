# Validators stayed ready while full peers kept every batch unavailable

A model that tested the core and one that tested the operator's tools each found it.

## How it showed

Of four validators, two had nearly full disks, or one had and another was stopped. Blocks were empty. The others answered `/readyz` with 200, admitted transfers, and had no result for them 50 s later, with a lifetime of 10 s.

## Cause

Admission and readiness looked only at the own disk and at the progress of blocks, which empty blocks satisfy. The transfers of an expired batch went into a new batch without a check of their age.

## Fix

A health claim says whether the disk is full. If an active peer claims that, and the other active validators are fewer than the availability threshold, a validator says `busy` and is not ready. The threshold is at most n - f, so f false claims cannot cause this. When a batch expires, storage answers for each transfer whose id has expired too.

Two other signals were rejected without a build. The existing `is_voting` claim is also false for a peer that abstains but stores batches. An expired own batch shows nothing on an idle validator, and a validator that refuses transfers would never see the recovery.

## Cost

One byte in each health claim. In that state, a load balancer that uses `/readyz` sends no reads either. A transfer that was admitted before the claims arrived waits for space or for its id's expiry. f hostile members that lie while other members are down can cause `busy`, as they could stop batches by withholding reports.

## Test

`transfer_in_an_unavailable_batch_expires` and `validator_refuses_transfers_while_too_few_peers_have_disk_space` in `crates/morrow-core/tests/scripted/disk_gate.rs`.
