# A snapshot of an unused key paid on a second network

## How it showed

A model that read the documents listed it. For a day after `keygen`, a live snapshot from before the first use could pay every reference again on
another network.

## Cause

A rolled-back machine has exactly the inputs that the original had. Any rule that lets the original choose a network without a flag lets the snapshot
choose another.

## Fix

On a network from a key ceremony, other than a rehearsal, `submit`, `gateway` and `reconcile` no longer choose. They refuse a state file that names no
network. `keygen --genesis` names it before the key exists for anyone, and `--adopt-state` names it later.

Development networks keep the first use without a flag, so by the argument above the fault remains between two of them.
`known_issue_snapshot_of_an_unused_key_is_refused_on_a_development_network` records that.

## Options

Requiring the flag everywhere would break the first commands of every guide and script, for networks that move no money. `first-use.md` had rejected
the present rule because of rehearsals, but `bench load` already tells those apart.

## Cost

One flag for each production key. A program that uses the library must call `Record::has_network` itself, because a `Network` does not say how its
keys were made.

## Test

`production_network_accepts_only_a_state_file_that_names_a_network`. It fails against the binary of release 0.3.0.
