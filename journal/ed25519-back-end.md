# The Ed25519 back end

## Problem

Every validator verifies every transfer. At 200,000 per second, each microsecond per signature is a fifth of a core. The
binary must also run on CPUs without AVX-512, and all validators must reach the same verdict.

## Options

| Library | Vectorized with a default build | Limits |
|---|---|---|
| `ed25519-zebra` | AVX2 only: `curve25519-dalek` 5.1 compiles its IFMA code only if the build targets it | None |
| `commonware-cryptography-curve25519` | IFMA, NEON or portable, chosen at run time | Marked alpha. Verifies only `varint(length) ‖ namespace ‖ message`. Adds about 100 crates to the lock file. |

The second has no public way to verify a plain message. But any message whose first byte is below 128, with that many bytes
after it, can be split into a namespace and a body that the library joins into the same bytes. A Borsh domain string starts
with its length, so every Morrow message qualifies, and signatures stay plain Ed25519 for clients in any language.

Other messages, and all signing, go to `ed25519-zebra`. The choice depends only on the message bytes, so a disagreement
between the two libraries could not split validators.

## Measured

µs per signature over 170-byte messages with distinct keys, fastest of 20 runs, on a heavily loaded AMD EPYC:

| Batch size | 1 | 8 | 64 | 1,024 | 4,096 |
|---|---|---|---|---|---|
| Vectorized | 17.6 | 13.6 | 7.0 | 5.6 | 5.5 |
| `ed25519-zebra`, singly | 51 | 55 | 50 | 56 | 54 |

The batch API of `ed25519-zebra` was not timed here. A batch of four took 72 to 93 µs against 61 to 65 for four single
checks, so batches start at five; the first threshold, four, was a guess.

Small-order keys are refused by comparing the y coordinate with its seven possible encodings, which needs no decompression.
The tests pass under `qemu-x86_64 -cpu Nehalem`, which has no AVX and no ADX.
