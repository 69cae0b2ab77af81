# A state file that cannot make a wrong answer

## The problem

With an intact file nothing was paid twice. A flipped bit in a tag, or a copy with pages of two versions, made SQLite say "absent". The full check that
guarded against that took 32 to 96 s for 5 million references, and ran only after an unclean end. Any reader blocked all commits. A second gateway said
"not paid" for paid references, and gave one spelling the receipt of another.

## Verifying an absence

| Option | Verdict |
|---|---|
| A full check at each start, or a sum over all tags | Time in proportion to the file, for every `submit` |
| A checksum in each page or row, or a link from each tag to the next | An old page is consistent with itself, so a torn copy passes |
| 65,536 sums over buckets of tags | Each lookup reads a bucket: 76 tags at 5 million references, and growing |
| **An own B+ tree whose nodes hold their children's checksums** | One path for each lookup, tied to the cursor by one summary row |

These were compared on paper. With row checksums in the leaves, each payment would write a random leaf twice. Instead a row changes only once, when it is paid,
and the summary lists the unpaid rows as ranges, which exposes a stale one. Tests flip 1,500 random bits, and swap each page between three versions.

The slot of a new id now comes from the cursor in the same transaction. A file that is behind or replaced therefore signs only ids that have expired,
and even a false `expired` cannot repeat a derived id's payment.

## The write-ahead log

[The first design](payment-references.md#the-database) avoided it, because a log that a kill leaves is replayed onto a restored file. The last process
now returns the file to rollback mode, and `VACUUM INTO` writes that mode too. So a log beside a file in rollback mode is foreign, and is deleted.
At 20,000 payments a second the record's thread then took 6.6 s of CPU time in 10 s against 5.1 s before (one run each, the new one without LTO, at a load
average of 120), so checkpoints moved to their own thread. I did not measure that move by itself.

## Exact references

| Option | Verdict |
|---|---|
| Hash the exact text into the id | Release 0.2.0 would derive another id, so two gateways in a rolling upgrade pay twice |
| Split the 74 bits between both hashes | The same |
| Keep the id, and refuse other spellings | A copy that learns the payment from the log cannot tell which spelling it was |
| **Keep the id, and derive the signature's nonce from the spelling** | The network still locks all spellings and releases. The loser then takes an id of its own |

The signature is ordinary Ed25519 from `ed25519-dalek`, with another secret nonce prefix. Testing a spelling costs one signature, only for payments that another copy made.

## Fresh negative answers

Waiting for the next block from one validator proves nothing if that validator lags. A block later than the request's time trusts the local clock.
A quorum read needs neither: a receipt takes n - f stored votes, so if n - f members report at most height H, none exists above H. The status was published
only every 100 ms, so a validator now publishes its height before it sends that vote.

The property test was run with each defence removed. Without the quorum read it found a false 404, and without the f + 1 count a second payment.

## The pause at the end of a slot

Ten payments a second for 10 s across the end of a slot, with one-second blocks, three runs each:

| A payment waits for the next slot | Slowest payment, s | Payments over 1.2 s |
|---|---|---|
| Release 0.2.0: within 2.2 s of the end | 2.92, 2.92, 2.91 | 18, 18, 17 |
| That rule in the new code | 3.01, 3.92, 2.99 | 20, 31, 19 |
| Never; it expires and is sent again | 2.16, 2.18, 2.16 | 13, 11, 11 |
| **If the next block is due after the end** | 2.07, 2.17, 2.10 | 9, 11, 12 |

Two block intervals are the floor for this design. Only the first block of the next slot shows that no other copy's transfer took the old id, and
the new id is ordered in the block after it. Ids that overlap in time would remove the pause, and with it the lock between copies.

A second search, on paper, found no sound way either. The slowest payment stays just above two block intervals: 2.05 s, and 2.21 s on a busy machine.

| Option | Why not |
|---|---|
| Send the next slot's id once the next block is due after the end | Blocks can come early, so one more block of the old slot can order another copy's transfer |
| Offset the slots by reference instead of by key | The same share of payments waits, and release 0.2.0 would derive other ids |
| Let the sequencer treat ids with equal random bits as duplicates | A new consensus rule, which would drop valid transfers of clients that count in those bits |
| Propose an extra block when a slot ends | With 150 keys a slot ends every 2 s, so this only shortens the block interval |

## Speed

Release 0.2.0 and this design alternated three times on an otherwise idle 32-core machine, with the cases running side by side on their own networks:

| | 0.2.0 | Now |
|---|---|---|
| A million rows, s | 21.5, 23.2, 22.4 | 21.6, 23.8, 22.6 |
| Their CPU time, s | 50.6, 51.6, 50.7 | 55.9, 61.1, 59.7 |
| The same file again, s | 1.8, 2.1, 1.9 | 2.0, 2.1, 2.5 |
| One `submit` with 100 ms blocks, mean of 100, ms | 176, 189, 188 | 187, 190, 189 |
| Gateway, 5,000 a second singly, p99 in ms | 1,114, 1,119, 1,185 | 1,108, 1,115, 1,115 |
| Gateway, 20,000 a second in batches of 100, p99 in ms | 1,188, 1,198, 1,168 | 1,150, 1,166, 1,148 |
| An empty state file after 25 s at 20,000 a second, s | 0.26, 0.27, 0.26 | 0.10, 0.05, 0.07 |
| A start after SIGKILL with 5 million references, on a busy machine, s | 46.0, 21.2, 21.3 | 0.06, 0.06, 0.06 |

In a profile, the extra CPU time came from verifying the listed receipts, and from comparing the rows with each other. The validators' index thread
took 0.5% of their CPU time at 20,000 transfers a second. It was not measured at higher rates, nor the listing with 150 validators.

### The rerun of a large file

Two threads limit a rerun, and the new design had slowed both: one parses the CSV file, and one reads and verifies the state file's rows.
These are one profile each on a busy machine, in builds without LTO. The changes within a row were not measured separately.

| Thread | Change | Samples before and after |
|---|---|---|
| Record | One query reads up to 256 consecutive rows, and the count grows only while the prediction holds | 12,383, 8,367 |
| Parser | The set of references holds digests, a reference is normalized twice instead of three times, and a line is copied whole | 11,628, 9,286 |

Alternating again on an idle machine, a rerun took 3.0, 2.3 and 2.9 s with release 0.2.0, and 1.8, 1.4 and 1.5 s now. The host was busy during the first
of those six runs. A first run took 26.4, 23.5 and 24.6 s against 20.7, 19.0 and 21.4 s, and still needs more CPU time: 60 s against 54 s at the median.
