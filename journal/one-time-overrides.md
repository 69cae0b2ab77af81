# Overrides that work once

## The problem

`--adopt-state` was accepted by `submit` and `gateway`, and had no effect when it was not needed. So it could stay in a unit file, and silently accept a missing state file years later.
`--skip-pruned`, `--switch-network` and `--ignore-unknown-ids` could stay in a script in the same way.

## Decision

Only `reconcile` has overrides. Each takes the value that it overrides, and fails unless that is the case now. A value alone would not do for `--adopt-state`, because a network's id never changes.

`--skip-pruned` names only its first height. Pruning advances while the user types, so an exact last height could be outdated at each try.
`--ignore-unknown-ids` names the first id, and also covers later ones. Otherwise a key that uses `--id` would be stopped after each such transfer.
`--allow-repeat` stays in `submit`: it names a reference, which is paid once.

## The network marker

[The marker](first-use.md) tried to tell a new key from a backup of an unused one, by an inode, a change time, a boot id and an age, in 174 lines. Networks from a key ceremony never relied on it: they
refuse a state file without a network. It is deleted, so on a development network a backup from before a key's first use can pay again on a second one.

No program can prevent that while a first use needs no flag. A snapshot from before the first use has the same bytes as the new key, and the second network's log has no payment of it in either case.
`keygen --genesis` gives a development network the same protection.

That argument has two limits. It rests on a first use without a flag, which is a choice for development networks. And it covers only a restore of the whole directory: the marker did notice a restore of the
state file alone, which is now missed. In both cases the second payment is on a development network, because any other refuses a file without a network.
A [simpler marker](bugs/dev-state-restore-pays-twice.md) has since restored the second case.
