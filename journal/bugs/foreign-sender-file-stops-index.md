# A foreign sender file stopped the indexer

A model that tested the operator's tools found it. With a peer's sender file, a validator logged an error twice a second and wrote no further index.

**Cause.** One file's error ended the loading of all of them, at every update.

**Fix.** The file is reported once and stays unused.

**Options.** Using it would make a validator vouch for what another has derived.

**Cost.** None.

**Test.** `senders::run_of_another_validator_is_reported_once_and_stops_nothing`.
