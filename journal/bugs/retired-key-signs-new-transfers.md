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

The id rule first had a cost. On four real validators whose clocks stepped an hour ahead and back, a lookup found a receipt of that hour before a refresh, and refused it afterwards.
A row now pins the digest of its handover's header, which a key link does carry. A client that meets such an id reads that block's lane indexes, and takes the latest early id from them.
That block is later than the receipt's, so a node that has the receipt has not pruned it. Asking f + 1 nodes for the header needed no new field, but departed members on an old list could have answered.
Test: `receipt_from_a_clock_step_is_found_after_a_refresh`.

## Into the epoch of a generation

A header was excluded only if its epoch exceeded a later row's, because a handover has the next epoch and the previous key. But a generation certifies its own first handover, and the check for a rival compared only rows of one generation.
So the stolen key that a generation had replaced could certify a handover into that generation's epoch, with any members. By the code, the Python client would then believe those members' `expired`,
and a validator that still awaited the first block would take it for its removal and erase its fresh share. Only the verification was run.

An earlier row now certifies no header of a later row's epoch, except that row's own handover within one generation.
Test: `stolen_key_certifies_no_handover_into_the_epoch_of_the_next_generation`.

## With an outdated genesis file

A reader without a store forgets its keys at each exit, and asked for a handover only when a certificate failed. So one node with retired shares deceived it, although the other listed nodes knew the handover.

One fix was tried: before its first verification, the client fetched the latest handover from over a third of its nodes. That refused the forged block, and the client's other tests passed.
But the same shares can certify a rival handover, which the client adopts if it arrives first.
It would have cost every command 50 handovers at 150 members, and stopped no thief, so it was reverted.

The fix is `key_check.rs`. Every listed node is asked for its epoch. One that is beyond the trusted keys must prove its handover, and a digest saves all downloads but the first.
A handover that fails under the learned keys is verified again under only the trusted ones. If it passes there, one key has two successors, and the client stops.

| Choice | Why |
|---|---|
| More than a third of the list answers, or the others have had their chance | My first version required the third. It failed three tests of released behavior, in which a bank reaches only its own validator and must pay. Such a client now asks again twice a second. |
| The check expires after 60 s | An idle or paused client is as outdated as an old file. |
| A confirmed key becomes trusted | Otherwise a thief could stop every running client at any later time. |
| Stop at a conflict, and take no majority | An old list can consist mostly of departed members. |

Writing the tests showed two more forgeries. The true key and members could be certified at a much later height, which extended the retired key's range; the pinned header excludes that.
A handover that kept the retired key and named epoch 99 outranked the true members for good; a later key now withdraws it.

What remains is a reader that no current node answers within 5 s, or within the grace period if [two thirds of its list](reader-waits-only-three-delay-bounds.md) are hostile. It gets exactly the messages of an unchanged network with some silent nodes, in which it must proceed.
