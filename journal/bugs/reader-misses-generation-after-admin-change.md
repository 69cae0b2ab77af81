# A restarted reader never stopped at a generation that its own epoch's admins had signed

A model that tested recoveries found it. Every data directory was lost after a change that named separate admin keys. The example ledger and a gateway kept running, and the ledger kept its withdrawn postings.

**Cause.** A reader stores its epoch's group key but not its admins, and no node had that handover any more. It fell back to the founders' admin keys, which had not signed.

**Fix.** While a reader cannot know the current admins, it stops once more of its nodes show one later generation than can be hostile. Accepting that generation still needs the operator.

**Options.** Storing the admin keys would change three formats, and help no existing store.

**Cost.** If more than a third of a short node list is hostile and no node serves the handover, they can stop such a reader.

**Tests.** `generation_of_unknown_admins_ends_a_reader_only_once_it_is_reported` and `test_client_that_lacks_the_admins_of_its_epoch_stops_at_a_reported_generation`.
