# After a rehearsal, a withdrawn second spelling can be paid twice

Found by a model that read the journal of release 0.5.0. **It is narrowed, and open.**

## How it showed

In the payment simulation, a generation started within the slot of two withdrawn spellings. The second took the free shared id, and a validator replayed its own id. Development networks and rehearsals do not [wait for ids to expire](../payment-engine.md#the-simulation).

## Fix

A state file keeps each withdrawn id that is still valid. If that is a spelling's own id and the shared one is unpaid, it sends neither, and answers with an unknown result until the log decides or the id expires.

## What remains

The second spelling may have competed for the shared id before it took its own, and a copy that has not read the withdrawn blocks may take the shared id. No payer can revoke a signature, so that needs the generation to start after the slot, and someone who replays a withdrawn transfer.

## Options

Waiting by default would make every `recover rehearse` take six minutes, and break the scripts that run it, for networks whose keys a dealer has seen. Starting the generation a slot ahead of the clocks would misdate its receipts.
Signing the generation into each transfer would end all replays, but changes the protocol and every client.
A spelling that has competed could wait for the next slot before it takes its own id. That would delay such payments by minutes on every network, and a copy that lacks the withdrawn blocks would still take the shared id.

## Test

`second_spelling_gets_no_other_id_while_its_withdrawn_one_is_valid`, and the expected failure `known_issue_rehearsal_within_a_slot_pays_a_second_spelling_once`.
