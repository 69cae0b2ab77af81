# The Python client

## The problem

A bank's second verifier is only worth having if it shares no code with the first, and only safe if both reach the same
verdict on every input. Figures are from one run on a shared 32-core AMD EPYC with a load average above 100.

## The BLS library

| Library | One certificate, CPU ms | Verdict |
|---|---|---|
| `py_ecc` 8.0.0, pure Python | 315 | Accepts our certificates, but would barely follow three blocks a second. |
| **`py_arkworks_bls12381` 0.5.0** | 1.7 | Chosen. Unrelated to blst, typed, with hash to curve. |

The client re-encodes each decoded point and compares the bytes, so canonical form does not depend on the library.
Verdicts are cached, because the receipts of one block share a certificate.

## The Ed25519 library

The obvious choice was `cryptography` (OpenSSL). It disagrees with the validators on 4 of the 14 well-formed transfer
vectors: it refuses an `R` of order 8 and a non-canonical `R`, and accepts both encodings of the identity as sender. The
client checks a signature to confirm a validator's `invalid`. With a stricter library it would confirm that for a transfer
that can still be ordered, and the bank could pay twice. The `ed25519-zebra` bindings implement ZIP-215, and the client adds
the small-order check.

## Unary calls, not the submit stream

The Rust client multiplexes a stream, with heartbeats and adaptive windows. Python uses one call per attempt, and applies
the same rules on what to believe. That gives 2,164 to 2,440 receipts a second from one process, and a silent validator
costs one attempt timeout (1.8 s by default), where heartbeats take 0.8 s. The stream was not built in Python.

An overdue call stays open while the next validator is tried, because a slow network delays all of them alike. Expiry claims
are collected in parallel only once the local clock finds expiry plausible; otherwise one early lie would multiply the
client's traffic by f + 1.

## Test vectors

The generator is Python, signs with arkworks and states each expected verdict. The Rust tests check the result, and the
devnet tests check the other direction, so neither implementation is only compared with itself. Both agreed on all 91 cases
at the first run.
