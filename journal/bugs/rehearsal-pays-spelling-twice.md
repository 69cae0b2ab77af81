# After a rehearsal, a withdrawn second spelling can be paid twice

Found by a model that read the journal of release 0.5.0. **It is narrowed, and open.**

## How it showed

In the payment simulation, a generation started within the slot of two withdrawn spellings. The second took the free shared id, and a validator replayed its own id. Development networks and rehearsals do not [wait for ids to expire](../payment-engine.md#the-simulation).

## Fix

A state file keeps each withdrawn id that is still valid. If that is a spelling's own id and the shared one is unpaid, it sends neither, and answers with an unknown result until the log decides or the id expires.

## What remains

The second spelling may have competed for the shared id before it took its own, and a copy that has not read the withdrawn blocks may take the shared id. No payer can revoke a signature, so that needs the generation to start after the slot, and someone who replays a withdrawn transfer.

## Why a payer cannot close it

After a generation within the slot, a copy that has not read the withdrawn blocks gets a new reference. In one execution nobody has sent it, and in the other a withdrawn transfer has its own id. The copy sees the same log and files in both.
It must sign the shared id in the first, so it does in the second, where a replay then pays twice. So either every new payment waits for the end of that slot, or the generation does, or the withdrawn transfer must be invalid in it.

The first two are the same wait of up to one slot. The third changes the protocol: validators that have lost the blocks cannot tell a withdrawn transfer from a new one of its slot, so each transfer would have to name its generation.
**So no fix exists without that wait or a new protocol.** A [marker](copied-state-pays-file-twice.md#markers) before a spelling's own id does not help, because the generation withdraws the marker too, and a replay can leave it out.

## Options

All are reasoned. The first is the existing check of other networks, whose test shows a wait of 300 to 400 s.

| Option | Verdict |
|---|---|
| Wait by default, with a flag to skip it | **The one complete fix that is left, and declined.** Every `recover rehearse` would take six minutes instead of seconds, and break the programs that follow the released manual, for networks whose keys a dealer has seen. |
| Wait only if blocks may be lost | A restore of whole directories looks like a clean stop, and a rehearsal with lost blocks would still wait. |
| Start the generation a slot ahead of the clocks | It misdates receipts, and expires the ids that clients take from their clocks. |
| Sign the generation into each transfer | It ends all replays, but changes the protocol and every client. |
| Give a spelling's own transfer a deadline of 3 s, on development networks | The receiver gets another memo than on a production network, a full memo has no room, and slow blocks never order it. |
| A spelling that has competed waits for the next slot before it takes its own id | Two spellings in one batch would take minutes, and a copy that lacks the withdrawn blocks would still take the shared id. |

## Test

`second_spelling_gets_no_other_id_while_its_withdrawn_one_is_valid`, and the expected failure `known_issue_rehearsal_within_a_slot_pays_a_second_spelling_once`.
