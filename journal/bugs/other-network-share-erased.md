# A validator erased another network's keys

A model that tested the operator's tools and procedures found it in release 0.3.0.
With two networks' key files in one directory, a change of one erased the other's current shares. A start after a resharing also erased whatever file was at `key_file`.

## Cause

Paths and epoch numbers decided what was retired, and neither names a network.

## Fix

`key_file` is erased only if it loads and holds the share of this genesis. One that does not load is kept and reported.

A key directory belongs to one network. An empty file `network-ID` is written before a card or a retained identity, and each share's configuration names its network too. If either names another,
`reconfigure` and `--check` fail, and the validator neither prepares for a resharing nor erases.

Skipping only the other network's shares would leave its cards exposed. Refusing to start would stop validators at the upgrade.

## Cost and limits

Operators with a shared directory must separate it before their next change. Cards of earlier releases have no marker.

## Tests

`shares_and_cards_of_another_network_are_not_erased` and `key_file_is_erased_only_if_it_holds_the_share_of_genesis`.
