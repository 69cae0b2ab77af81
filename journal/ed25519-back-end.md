# The Ed25519 back end

## Problem

Every validator verifies every transfer. At 200,000 per second, each microsecond per signature is a fifth of a core. The
binary must also run on CPUs without AVX-512, and all validators must reach the same verdict.

## First choice: two libraries

| Library | Vectorized with a default build | Limits |
|---|---|---|
| `ed25519-zebra` | AVX2 only: `curve25519-dalek` 5.1 compiles its IFMA code only if the build targets it | None |
| `commonware-cryptography-curve25519` | IFMA, NEON or portable, chosen at run time | Marked alpha. Verifies only `varint(length) ‖ namespace ‖ message`. Adds about 100 crates to the lock file. |

The second has no public way to verify a plain message. But any message whose first byte is below 128, with that many bytes
after it, can be split into a namespace and a body that the library joins into the same bytes. A Borsh domain string starts
with its length, so every Morrow message qualifies, and signatures stay plain Ed25519 for clients in any language.

Other messages, and all signing, go to `ed25519-zebra`. The choice depends only on the message bytes, so a disagreement
between the two libraries could not split validators.

### Measured

µs per signature over 170-byte messages with distinct keys, fastest of 20 runs, on a heavily loaded AMD EPYC:

| Batch size | 1 | 8 | 64 | 1,024 | 4,096 |
|---|---|---|---|---|---|
| Vectorized | 17.6 | 13.6 | 7.0 | 5.6 | 5.5 |
| `ed25519-zebra`, singly | 51 | 55 | 50 | 56 | 54 |

The batch API of `ed25519-zebra` was not timed here. A batch of four took 72 to 93 µs against 61 to 65 for four single
checks, so batches start at five; the first threshold, four, was a guess.

Small-order keys are refused by comparing the y coordinate with its seven possible encodings, which needs no decompression.
The tests pass under `qemu-x86_64 -cpu Nehalem`, which has no AVX and no ADX.

## Second choice: our own batch on IFMA

At 20,000 transfers/s, `perf` put 58% of a validator's CPU time in the thread that checks signatures. The planned remedies
were already in the library: it merges equal keys and hashes eight messages at once. Its profile showed only about 40% in
additions and square roots. The rest was moving points between layouts, summing buckets, and scalar arithmetic.

The replacement, `ed25519/ifma/`, differs in four ways:

- **A lane is a window**, not a point. All lanes add the same point, so it needs no gather, no two lanes share a bucket, and
  the buckets of eight windows are summed together.
- **Two square roots are interleaved**, since one chain of squarings is bound by latency.
- **Products of weights and scalars are summed as integers**, and reduced once per key.
- **Windows have 4 or 8 bits.** By operation count 6 bits never win by more than 1%, and these two divide a word.

The four were not timed apart. The estimate was 1.65 µs per signature. Measured on a loaded Zen 5 core, fastest of 9 or 15:

| Batch size, distinct senders | 1 | 8 | 32 | 101 | 512 | 1,500 | 1,500, Zipf senders |
|---|---|---|---|---|---|---|---|
| `commonware-cryptography-curve25519` | 18 | 15 | 6.3 | 5.6 | 4.3 | 3.5 | 3.1 |
| Morrow | 41 | 13 | 6.1 | 2.6 | 2.2 | 2.0 | 1.5 |

With 8 validators at 20,000/s, alternating on the same loaded machine, CPU time per validator went from 197, 203 and 211 ms
per second to 150, 157 and 153. The later binary also had unrelated changes to the API and the decoder.

The price is about 700 lines of unaudited arithmetic that decide which transfers are valid, in the place of an alpha library.
Single checks went to `ed25519-zebra`, so that the framing workaround and the library could go. They take twice as long,
which adds about 2 ms to a round in which an invalid identity signature forces 101 of them.

A cache of decompressed keys would save an estimated 0.06 µs per signature beyond the merging, and was not built. SHA-256
was 4% of the validator's time, so 16-lane hashing, which needs runs of equal lengths, was not tried.

## Without IFMA

The vectorized library falls back to scalar code, which was assumed to be no worse than `ed25519-zebra`. With its detection
patched out it took 23 to 30 µs per signature in large batches, against 18 to 21 for `ed25519-zebra` on AVX2 in the same run.
On an idle Zen 3 machine, 16 validators at 20,000/s went from 585, 682 and 670 ms of CPU per second to 458, 464 and 456,
together with the changes in `share-verification.md`. An AVX2 version of our batch might reach 6 µs, and was not built.

## SHA-512

After the batch was ours, `commonware-cryptography` supplied only an alpha eight-lane SHA-512, and dropping it removed 37 crates from the
lock file. `ed25519/ifma/sha512.rs` replaces it. It sorts messages by block count and masks the lanes that have ended.
In seven alternating runs of batches of 1,500 on a loaded machine, in µs per signature:

| | Distinct senders | Zipf senders |
|---|---|---|
| Library | 1.95, 3.03, 3.19, 1.88, 3.05, 1.90, 1.83 | 1.72, 2.65, 2.86, 1.64, 2.74, 2.79, 1.64 |
| Ours | 3.11, 3.35, 4.03, 1.96, 4.12, 1.88, 1.84 | 2.63, 2.45, 3.49, 1.76, 3.53, 1.66, 1.88 |

The first three pairs looked like a loss, but the unchanged portable code varied from 16 to 28 µs in the same runs. The best runs are
equal, and `perf` put the hash at 12% of the time of the unchanged `check_sum`, against 15 to 17% for the library.

`--portable-arithmetic` lets an operator leave the vector code without rebuilding. The choice is fixed at the first use, because the
back ends cannot read each other's key tables.

## Final figures

CPU µs per signature on an overloaded AMD EPYC (Zen 5), with senders drawn from a Zipf law over 10 million, from
`cargo run --release -p morrow-crypto --example signatures`:

| Batch size | 1 | 8 | 32 | 101 | 512 | 1,500 | 1,500, distinct senders |
|---|---|---|---|---|---|---|---|
| With IFMA | 41 | 9.5 | 3.8 | 2.5 | 1.7 | 1.5 | 2.0 |
| Without | 41 | 27 | 20 | 18 | 15 | 13 | 16 |
