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

A predecessor's state file also records the first payment from the cutover on. Its successor then pays nothing until `reconcile --ignore-late-ids` confirms that the copy is stopped.

| Rejected option | Why |
|---|---|
| `keygen` sends it | It has no node list, and a generation can withdraw the transfer. |
| After a late announcement, the successor waits for the end of its slot | It would close the race with a transfer in flight, but stop every successor of release 0.5.0 for a slot at its upgrade. |
| The successor occupies the old key's id of each reference | It would stop earlier releases too, but doubles the key's transfers for ever. |
| A copy that has read it refuses a second successor | Built first. A thief could then announce one, and keep the owner from replacing the stolen key. `keygen` warns instead. |
| Validators revoke the sender | It changes the protocol. |

## What remains

A release before 0.5.1 and `submit --id` read no announcement. A copy can sign between the cutover and a late announcement, or [skip its block](skip-hides-announcement.md). A key in a token is announced only by its own processes, because its successor cannot sign for it.

## Cost

Every ledger sees one more transfer for each replaced key, which names the successor. A key that release 0.5.0 has replaced sends it after the upgrade. The first payment waits for one more block.
A thief of the old key can stop the successor once, until its operator confirms, and can stop the old key until it is replaced.

## Test

`outdated_copy_repeats_no_payment_of_the_successor`, `idle_gateway_of_a_master_key_announces_the_cutover_before_it` and `successor_stops_once_its_predecessor_has_paid_after_the_cutover`.
The expected failure is `known_issue_outdated_copy_that_reads_no_announcement_pays_nothing`.
