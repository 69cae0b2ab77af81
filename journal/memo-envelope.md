# Deadlines and end-to-end ids

## Problem

A trial as the largest bank found that a receiver never sees the reference, and that no payment can be rejected within ten seconds: after a timeout at 7 s, a payment became final when a 40 s outage ended.

## Where the fields go

| Option | Verdict |
|---|---|
| Flag them in the three unused bits of the memo length | Every ledger would have to upgrade before the first such transfer. |
| An envelope inside the memo | Chosen. Released ledgers parse every transfer. It costs 15 bytes. |
| Tagged fields, which later releases could extend | Two encodings of one memo, and a rule for unknown tags inside consensus. The magic's last byte can name a later layout instead. |

A malformed envelope is a plain memo. Refusing it would make a transfer invalid that releases have accepted. A random binary memo matches the magic and the deadline's range with probability 2^-48.

## The answer to a late transfer

`expired` allows a new id and makes the old one final, but a retry with a later deadline has the same id. So the validator answers `busy` with its own reason, which proves nothing.
A late copy of an ordered transfer must still get its receipt, so the sequencer asks the duplicate window before it refuses. A late transfer never enters that window.

## How a reader knows that deadlines are enforced

| Option | Verdict |
|---|---|
| The epoch's `protocol_version` | The first plan. But genesis always has version 3 and a joint restart changes none, so a new network could not use deadlines. |
| A version in genesis | Released verifiers would refuse every new network. |
| Statements of f + 1 members | A new signed message, and a node list of that size. |
| A word in the block's certified state | Chosen. `spent_ms` has been 0 since proposal version 4, so released readers skip it. Each block grows by 64 to 72 bytes. |
