# Ordering each transfer once

## Problem

Ledgers apply the log verbatim, so a repeated transfer is a second payment. Clients retry through any
validator, and hostile lanes replay whatever they have seen. The check has to hold for ever in bounded
memory, and give the same verdict everywhere.

## Options for the identity (reasoned, not built)

| Option | Why not |
|---|---|
| A nonce per account | One lost or reordered transfer blocks the account, and lanes reorder freely |
| A permanent index of ids | 1.7 billion keys a day at the base load |
| An id and a separate expiry | A bank can sign the same id again with a later expiry, and pay twice |
| **An id that contains its creation time** | The expiry cannot change without changing the id |

## The key

The window does not store `(sender, id)`, which is 48 bytes. It stores 96 bits of a hash, in a table per
second of id time. A whole table expires at once, with no scan. Blocking someone else's transfer needs a
second preimage among the keys of one second, about 2^78 work at 200,000 transfers a second, within the
lifetime of the transfer. A birthday collision takes 2^48, but both transfers then belong to the attacker,
and the second is simply never ordered. Tables are seeded with a secret, so keys cannot be ground into one bucket.

## Admission does not look at the window

The first plan checked the window at submission, to answer retries at once. That needs the window on the
consensus thread, where inserting 200,000 keys would hold up votes for tens of milliseconds, and it needs a
map from key to waiting clients. And it is not sufficient: two validators can admit the same transfer at the
same time, so the owner has to handle "dropped as a duplicate" anyway.

So there is only that path. The window moves into the sequencer job and back. The job reports what happened
to each transfer of the own lane, and a dropped one is answered from storage. A retry costs one block of
latency and one slot in a batch, the same as any other transfer. `receipt` looks up without submitting.

The same rule covers forks and catch-up: an own batch whose index is ordered, and that the sequencer did not
report on, is queued again.
