# `reconfigure receive` waited for ever after another change

A model that tested rival changes found it. The command fixed its epoch at the start, so after another change it refused every new document, and kept waiting for a superseded proposal.

It now asks for the latest handover every 5 s, and drops a change that has ended or was withdrawn. If the joiner's card is in a new proposal, it continues with that. Otherwise it fails, and says what to do.

Test: `receive_ends_after_a_rival_change_and_takes_part_in_every_approved_one`.
