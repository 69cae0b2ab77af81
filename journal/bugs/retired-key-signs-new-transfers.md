# A retired key could acknowledge new transfers

A model that tested fresh group keys found these by reading, and confirmed each with certificates made from the retired secret.

## At its own heights

The table limited a retired key's heights, but not its times or ids. One node with those shares answered a new submission with a receipt at height 1, and a client with the current genesis file
reported `acknowledged`. For a payer, the fresh key therefore gained nothing.

Each row now has its handover's timestamp, which limits the timestamps of all earlier rows. A thief can still backdate the header, so submissions and lookups also refuse an id that was created over 30 s after that time.

| Option | Why not |
|---|---|
| Compare the id with its own header's time | Blocks order later ids while block time lags the clocks, so that would stop payments after a clock step. |
| Apply the id rule offline and to listings too | A true receipt from such a step would stop verifying at the next key change, and a state file could not be rebuilt. Online, the cost is only an `unknown`. |
| Put the handover's latest early id into the row | It is exact, but a key link does not carry the lane indexes that hold it. |

Tests: `retired_key_certifies_no_time_after_its_handover` and `retired_key_acknowledges_no_later_transfer_at_one_of_its_own_heights`.

**The id rule's cost is open.** On four real validators whose clocks stepped an hour ahead and back, a lookup found a receipt of that hour before a refresh, and refused it afterwards.
`known_issue_receipt_from_a_clock_step_is_found_after_a_refresh` shows that. Only the third option would remove it.

## Into the epoch of a generation

A header was excluded only if its epoch exceeded a later row's, because a handover has the next epoch and the previous key. But a generation certifies its own first handover, and the check for a rival compared only rows of one generation.
So the stolen key that a generation had replaced could certify a handover into that generation's epoch, with any members. By the code, the Python client would then believe those members' `expired`,
and a validator that still awaited the first block would take it for its removal and erase its fresh share. Only the verification was run.

An earlier row now certifies no header of a later row's epoch, except that row's own handover within one generation.
Test: `stolen_key_certifies_no_handover_into_the_epoch_of_the_next_generation`.

## With an outdated genesis file

**This is open.** A reader without a store forgets its keys at each exit, and asks for a handover only when a certificate fails. So one node with retired shares deceives it, although the other listed nodes know the handover.
`known_issue_reader_with_an_outdated_genesis_file_refuses_a_retired_key` shows that. It is no assumption, because the reader could ask them.

One fix was tried: before its first verification, the client fetched the latest handover from over a third of its nodes. That refused the forged block, and the client's other tests passed.
But the same shares can certify a rival handover, which the client adopts if it arrives first (`known_issue_reader_with_an_outdated_genesis_file_refuses_a_rival_handover`).
It would have cost every command 50 handovers at 150 members, and stopped no thief, so it was reverted.
A complete fix must verify each node's chain separately, as `genesis update` does, and stop at a conflict with a key that came from neither the file nor a store.
