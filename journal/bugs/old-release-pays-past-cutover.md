# A running gateway of release 0.4.1 pays past the cutover

Found by a model that tested release 0.5.0 on real processes. **It is open.** The new key now detects it.

## How it showed

A gateway of 0.4.1 got the updated key file and SIGHUP before the cutover, logged a reload, and stayed ready. A payment at the new gateway and its repeat at the old one were both ordered.

## Cause

That release reads its key only at the start. The key file's version therefore stops only later processes.

## What the new side does

A predecessor's state file records the first payment from the cutover on. Its successor then pays nothing until `reconcile --ignore-late-ids` confirms that the copy is stopped, so the set of references that the old key can repeat stops growing.
`keygen` and the manual say to stop or upgrade such gateways. This covers a copy with an outdated key file too.

## Why it cannot refuse the first one

The old gateway has its own state file, signs valid transfers, and reads only its own key's transfers. Validators would have to revoke a sender, which changes the protocol.
The successor could occupy the old key's id of each reference with an empty transfer, but that doubles the key's transfers for ever, and needs the old secret, which a replacement is meant to retire.

## Cost

A thief of the old key can stop the successor once, until its operator confirms.

## Test

`successor_stops_once_its_predecessor_has_paid_after_the_cutover`, and the expected failure `known_issue_outdated_copy_repeats_no_payment_of_the_successor`.
