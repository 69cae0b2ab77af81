# Deriving the payment state from the log

## The problem

A model that tested release 0.4.0 as a large bank measured a gateway at 19,000 payments a second, and at 2,450 when it was offered 40,000.
Each payment waited for a commit, dirtied a 4 KB leaf of a B+ tree and took 1,170 bytes. A lost file was rebuilt at 32,000 payments a second.
Its prototype recorded no attempts, kept sorted index files, and sustained 50,000 a second without HTTP, receipts or spellings.

## Where the pages live

| Option | Verdict |
|---|---|
| A directory of append-only files and a manifest, as planned | Not built. The documented backup is `VACUUM INTO`, which would then silently copy no payment. Commands and a gateway also share the state, which needs a second protocol for locks and for deleting merged files. |
| A library's log-structured store | Not built. It has the same two problems, and an absence would not be verified against the cursor's version. |
| **Immutable pages in the same SQLite file** | Backups, restores and the process tests stay. It costs a second write of each byte, through the write-ahead log. |

The index maps a uniform 64-bit key to a row id, so a key's page follows from its value, and a merge can stop after any range of keys. Each commit does a bounded part of each merge,
so there is no compaction thread. A page never changes, so a salted checksum replaces the tree of checksums.

The plan's 24-byte entries were to be the whole state. The list of lost payments needs the reference, the rule for files needs the time and a fingerprint, and a spelling needs the signature.
So each payment also has a record. A group of 64 receipts has one header, and only the Merkle nodes that its transfers do not determine. Earlier formats' receipts stay in their table, so no conversion can lose one.

## Several processes without a lock

| Option | Verdict |
|---|---|
| An overlay for simple payments, and transactions for the rest | Not built: every rule would exist twice. |
| Commands send their work to the gateway | Not built: a new local protocol, and commands must also work without one. |
| **Replay** | Each job compares the file's version. After another process's commit, the engine loads that version and applies its unstored pages and outcomes again. They are facts about the log, so their order does not matter. |

A stopped command now blocks only the gateway's commits, so the timer that killed it after 3 s is deleted. The unstored changes are limited to about 500,000 payments, after which payments wait again.

## Attempts

Only `--skip-pruned` and the rule for files need stored attempts. Commands still store theirs. The first plan had one mark for each slot, but a stopped command would then block a gateway within two slots.
A gateway stores one mark at its start instead, and replaces it with its open attempts at a clean stop. After a kill, blocks are skipped only with a second confirmation.
A file's check [asks for them](file-creation-time.md). This caused four bugs, and an [attempt log](attempt-log.md) has replaced it.

## The reference window

Forgetting is safe for one reference: it is paid at most five minutes before its `created_at`. Spellings were the trap. The second spelling has its own id only while the first is remembered,
so two copies that forget at different times would sign two ids. A request with `created_at` therefore never takes a second spelling.

## Deadlines

A repeat has the same id with any deadline, so contents are compared without it. A rejection needs a verified block after the deadline, and a verified block that enforces deadlines.
The attempt stays until its slot ends, because a request with a later deadline may share it.

## The simulation

Its first seed found a double payment that the earlier code has too. Spelling A pays under the shared id, and B under its own. A generation withdraws both, a validator replays B's transfer, and a new request for B takes the free shared id.
A payment under a spelling's own id is now also searched after a generation. That leaves a race within the slot:

| Option | Verdict |
|---|---|
| Reuse B's own id | Worse: another copy takes the shared id, without any replay. |
| Payers sign nothing until the slot ends | I first thought that this closes it. But B may have competed for the shared id before it took its own, and both old transfers can be replayed. |
| **A member approves a generation only one slot after its `prepare`** | Chosen. An honest approver has voted for the last block, so every derived id has expired. It costs up to six minutes of a manual procedure. Development networks and rehearsals do not wait. |

Otherwise 10,000 seeds of 600 steps passed, before deadlines were added. Seed 383 failed only because the checker expected a forgotten payment among the lost ones. Eight weakenings are caught.

## Measurements

`scripts/measure-gateway-capacity` ran three times for each version, alternately, on an idle 32-core machine. The tuning has four parts, which were not measured alone: hexadecimal text without
allocation, a cheaper hash for uniform keys, a filter without branches, and bounded threads instead of one for each batch.

| | The engine | After the tuning |
|---|---|---|
| Paid of 1.2 million, at 100,000/s | 1.17 to 1.19 million | All |
| p99 | 1,039 to 1,235 ms | 748 to 794 ms |
| Processor time, and peak memory | 71 to 74 s, 1.3 to 1.5 GB | 66 to 69 s, 0.6 GB |
| Paid of 3 million, at 300,000/s | 1.00 to 1.05 million | 1.22 to 1.31 million |

## A master key over a million accounts

A five-minute run first hit its time limit and printed nothing. The guess was the cache of 200,000 accounts, outside which a payment needs three scalar multiplications: the account's key, the signature and the test of its mark.
A profile confirmed it, with 52% of the gateway's time in curve arithmetic, and 66% of a rebuild's.

| Option | Verdict |
|---|---|
| Raise the limit of the existing cache | An expanded signer takes about 500 bytes, so 3 million accounts would take 1.5 GB. |
| Cache only public keys, and use the library's signer | It needs a decompressed key, at an estimated 4 µs for each payment. Not built. |
| **Cache only public keys and proven senders, and compute the signature from the library's scalars and points** | About 100 bytes for each of up to 3.6 million accounts. A test compares 512 signatures with the library's. |
| Multiply eight scalars at once with the IFMA code | Not built. It would save an estimated 15 µs for every kind of key, and need no cache. But that unaudited code has so far handled no secret, and one wrong nonce point can reveal a key. |

`scripts/measure-gateway-capacity 80000:25:1000000` ran three times for each version, alternately, on an idle 32-core AMD EPYC with 8 cores for the gateway.

| | Before | After |
|---|---|---|
| Paid of 2 million | 1.92, 1.98 and 1.99 million | All |
| CPU time for each | 96 to 98 µs | 71 to 74 µs |
| A rebuild | 14.3 to 15.3 s, and 66 to 67 s of CPU time | 11.8 to 12.2 s, and 38 to 39 s of CPU time |

Each of these then ran once on the same machine:

| Offered | Paid each second | p99 | CPU time for each | Restart | Rebuild each second |
|---|---|---|---|---|---|
| 100,000/s for 300 s, a million accounts | 90,400 | 1.4 s, and 1.0 to 2.5 s in each 30 s, without a trend | 65 µs | 0.12 s with 27 million payments | 170,000 |
| 250,000/s for 30 s, a million accounts | 106,900 | 1.4 s | 67 µs | 4.6 s | 175,000 |
| 100,000/s for 30 s, one account | 99,600 | 1.2 s | 54 µs | 0.12 s | 155,000 |

So the target of 100,000/s for five minutes is missed by a tenth. The rest was refused or had an unknown result, and a rebuild found exactly the acknowledged payments. The gateway used only 5.8 of its cores, so the limit is probably the engine's single thread or the disk. That was not measured.
With 27 million payments, a lookup of a paid reference had a median of 1.4 ms, against 0.9 to 1.2 ms with 2 million. An unpaid one takes 90 ms at any size, because it waits for the next quorum read. 200 million payments were not tried.

A rebuild reaches a sixth of its goal of a million a second. With one account it uses less than one core, because it fetches, confirms and applies one page after the other.
Overlapping those would not reach the goal either: the engine's thread alone took 4 µs for each payment on a loaded machine.

A rerun of a paid file of 300,000 rows takes about twice as long as in release 0.4.0. Its profile is flat: half is parsing, and half is the engine, which reads and checks an index page for each row.

## Beside release 0.4.0

A gateway of release 0.4.0 and two new ones paid the same 87,400 references on validators of 0.4.0, while one was paused, killed and restored. The log had each once, and the converted file gave equal receipts.
