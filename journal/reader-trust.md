# What a reader trusts

## The problem

In 0.4.0 one group key and one signing domain certified every block for ever. After a restore of all validators, two receipts verified for one sequence number.
The example ledger kept a lost payment, and logged "stalled" for 64 s. A recovery drill on old backups issued receipts that verified against production.

Each reader therefore guessed the current branch from majorities and clocks: the Rust client (440 lines), the Python client (381), the observer (106) and the state file.
Five known issues were cases in which that guess, or the guess of the current epoch, was wrong.

## The decision

`genesis.json` has a table, and a block's height selects the only generation and group key that can certify it. The previous key certifies each new key, so readers add those rows
themselves. A generation withdraws blocks, so only an operator adds its row. Until then, a reader that is shown the admins' document stops.

| Option | Why not |
|---|---|
| A branch id in the header | It changes the 172 bytes that outside verifiers parse, and abandoned receipts would still verify offline. |
| Any listed key at any height | Retired shares could then sign new blocks. |
| A new transfer domain in each generation | The stored bytes of a kept payment would be `invalid`, which invites a second payment. |
| Accepting a generation automatically | A ledger would continue on withdrawn postings, and old admin keys could erase history. |
| A flag on each reader, besides the new file | It could stay in a script. The file names one generation, and is needed anyway. |
| Rows inside the network id | The id is the transfer domain. Outside it, a file without rows keeps its bytes, and released programs refuse one with rows. |
| Readers that rewrite `genesis.json` as they learn keys | It is often shared or read-only. A reader with a store keeps its keys there, in the transaction that uses them. |
| A counter to order generations | Two restores of one backup choose the same number. |
| Stopping for any document that is not in the table | One hostile node could stop every reader for good, by replaying the earlier of two such siblings. |
| Stopping only for a child of the reader's generation | A reader of the earlier sibling would never stop. The signed `min_timestamp_ms` orders both cases. |

The first row design had only the height, the generation and the key. A retired key could then certify a second handover at the same height, with the right new key and its own members,
whose `expired` would count. A row now also has the epoch and its configuration's digest.

### Before the new file is installed

Deleting the surveys outright would have been a step back. A hostile preferred node can replay a withdrawn receipt faster than an honest node reports the new generation.
So an old block still waits for a check. It compares no branches, and has no majority: one signed document decides.
The first version also had no "unconfirmed" result, which was [a mistake](bugs/one-node-confirms-a-withdrawn-block.md).

### Lost payments

A state file removes its payments above the kept height, and moves its cursor back. That is the state of a restored backup, which the ids were designed to survive.
It matters because anyone can replay a withdrawn transfer while its id is current. Keeping the rows as attempts would have needed a new state in every rule.

For a log with recoveries of 0.4.0, the file's last block and last transfer are compared with the kept segments. If one is outside, the fork's height is unknown,
so the file is refused and must be rebuilt.

## Wrong guesses

- "A verified header of epoch e shows that the reader has e's key." A handover has the new epoch and the old key, so the next block counted as forged.
  `every_read_learns_the_missing_keys` found that.
- "Payments are lost from the first height at which two tables differ." A receipt under a new key is often recorded before that key is, and would have been withdrawn. Only a change of generation counts.
- "The new generation's nodes serve the reader's admins." Those of a sibling do not. `reader_moves_to_the_later_of_two_restores_of_one_backup` found that, and the reader now takes them from its own file.

## Measurements

Four local validators with one-second blocks, a debug build, and four cores of a busy machine. All were restored from backups, after outages of 0, 8 and 40 s.
The times run from the start of the new generation's validators to the reader's exit with the generation's id.

| Reader | Seconds |
|---|---|
| Gateway | 0.1, 0.8, 0.8 |
| `follow` | 1.8, 0.8, 0.9 |
| Observer | 1.8, 0.8, 0.1 |
| Example ledger | 1.9, 1.9, 2.1 |

Against validators of 0.4.0, the new `submit` and observer worked across a resharing. After a recovery there, `follow`, `submit` and the observer refused within 0.1 s. After a generation,
the abandoned receipt no longer verified, its state file was refused, two other state files continued, and the observer archived its two abandoned blocks.
The `verify` of 0.4.0 accepted a new receipt in generation 0, and refused those of both later generations.

## What remains an assumption

| Case | Why no reader can avoid it |
|---|---|
| A reader reaches only a hostile quorum of the latest epoch that it knows. | It gets exactly the messages of an unchanged network. A state file, an observer or a genesis file that knows a later epoch now refuses them. |
| A reader has the previous genesis file and reaches no node of the new generation. | If more than a third of its nodes report the old generation, that is exactly a halted network, which a ledger must be able to read. With fewer, readers and gateways withhold old blocks and stored receipts. A hostile node that claims to be ready, and replays each block as the clock passes its time, is exactly the one reachable node of a live network. |
| A quorum rolls back without a generation, and the replaced blocks are pruned. | An undeclared rollback counts toward f. The sender index and signed timestamps notice a lost last transfer. Wiped validators lack the timestamps, which is a [known issue](bugs/cursor-above-lost-blocks-pays-twice.md). |

## The exact rule for claims

`expired`, a listing's count and a height have no proof, so a client needs [signed claims](../docs/reference/formats.md#claims) from f + 1 current members.
The claimants cannot decide which epoch is current, because hostile ones would name an old epoch with a smaller f.
So the client asks every listed node for a status signed over a fresh nonce, and verifies each handover that they report. The result is `unknown` unless the latest epoch meets both conditions:

| Condition | Reason |
|---|---|
| A quorum of its members signed that they are ready. | Each quorum has an honest member of the next epoch, which reports the handover or stops being ready within two block intervals + 30Δ. |
| They are a quorum of the listed nodes, without observers and departed members. Over a third suffices once the others have answered, failed, been silent for 5 s, or recently taken over 1 s. | After several changes, a whole old quorum may be hostile or departed. |
