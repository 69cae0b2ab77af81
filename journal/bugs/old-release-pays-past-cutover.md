# An outdated copy of a replaced key pays past the cutover

Found by a model that tested release 0.5.0 on real processes. **It is fixed for copies of this release, and open for earlier ones.**

## How it showed

A gateway of 0.4.1 got the updated key file and SIGHUP before the cutover, logged a reload, and stayed ready. A payment at the new gateway and its repeat at the old one were both ordered.
A copy of any release did the same if it never got the updated key file.

## Cause

The cutover was only in files. A copy of the old key has its own state file, and reads only its own key's transfers.

## Fix

One of those transfers now announces the cutover: 0 `XXX` to the key itself, under a tag of its own. A copy that reads it stops at that cutover.
A copy signs only after it has read all earlier slots, so an announcement from before the cutover stops it exactly then. Gateways of both keys send it at once, and a successor pays nothing before the log has it.

Three cases stayed open at first, and have these fixes:

| Case | Fix |
|---|---|
| A copy signs between the cutover and a late announcement. | The successor waits for the end of the announcement's slot, when that id has expired. This was first rejected for its cost. |
| A successor cannot sign for a key in a token. | The [announcer](skip-hides-announcement.md) derives from the signature that the successor has, and a key in a token lists its transfers too. |
| A second successor had an earlier cutover, and took the first announcement for its own. | Only an announcement of its cutover or an earlier one counts. It pays without one only in a slot whose id is taken, or a thief could take each. |

A predecessor's state file also records the first payment from the cutover on. Its successor then pays nothing until `reconcile --ignore-late-ids` confirms that the copy is stopped.

| Rejected option | Why |
|---|---|
| `keygen` sends it | It has no node list, and a generation can withdraw the transfer. |
| The successor occupies the old key's id of each reference | It would stop earlier releases too, but doubles the key's transfers for ever. |
| A copy that has read it refuses a second successor | Built first. A thief could then announce one, and keep the owner from replacing the stolen key. `keygen` warns instead. |
| Validators revoke the sender | It changes the protocol. |

## What remains

A release before 0.5.1 and `submit --id` read no announcement.

No change to a payer can stop them. Take two executions in which the copy has the same files and gets the same request, and let the successor have paid that reference in only one.
The copy reads only its own key's transfers, and must pay in the other execution. So it signs in both, unless one of its own key's transfers has that reference's id, and validators order every valid transfer.
That leaves the two rejected options: a transfer of the old key for each of the successor's references, which a destroyed token cannot sign and which misses `--id`, and a revocation by the validators.
**The revocation is a fix left to try.** It needs a new protocol and permanent state in every validator, and would also end the use of a stolen key.

## Cost

Every ledger sees up to two more transfers for each replaced key, which name the successor. A key that release 0.5.0 has replaced sends them after the upgrade, and its successor then waits for up to one slot, as after any late announcement.
A key in a token doubles its listings. A thief of the old key can stop the successor once, until its operator confirms, and can stop the old key until it is replaced.

## Test

`outdated_copy_repeats_no_payment_of_the_successor`, `idle_gateway_of_a_master_key_announces_the_cutover_before_it` and `successor_stops_once_its_predecessor_has_paid_after_the_cutover`.
The three later cases have `successor_pays_only_once_the_ids_from_before_a_late_announcement_have_expired`, `successor_announces_the_cutover_of_a_key_in_a_token` and `second_successor_announces_an_earlier_cutover_in_the_next_slot`.
The expected failure is `known_issue_outdated_copy_that_reads_no_announcement_pays_nothing`.
