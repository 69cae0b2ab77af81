# Share verification: one batch, then proofs

## Problem

A notarize round has 150 votes with two shares each, and up to 49 senders are hostile. A pairing per share takes about
250 ms. A plain sum accepts offsetting shares. Interpolating first and checking the result is cheap, but it does not name
senders whose errors cancel, and it falls back to a search when it fails.

## Options

`morrow bench shares --invalid K --baselines --repetitions 7`: median CPU ms with all 150 votes verified, each design in
its own worst arrival order. One core of an AMD EPYC with AVX-512 IFMA, on a machine so loaded that every figure is 20 to
40% above its idle value. Designs alternate on the same votes, and all include the identity signatures.

| Design | K = 0 | K = 1 | K = 49 |
|---|---|---|---|
| Each share alone | 279 | 334 | 273 |
| Batch, then bisection | 9.0 | 24.5 | 282 |
| Batch, then one pairing per signer | 8.7 | 126 | 181 |
| **Batch, then proofs** | 8.9 | 14.1 | 19.1 |
| Proofs only | 10.9 | 11.2 | 16.6 |

With 49 invalid votes, bisection is no better than checking each share alone. Only a cheaper single check helps.

Proofs alone are a real alternative once they are vectorized: 2 ms worse in an honest round, and 2.5 to 3 ms better under
attack. The batch stays for three reasons. Honest rounds are the common case. After one round the offenders are suspects
and stay out of batches, so an offender fails few of them. And without IFMA a proof equation costs
62 µs instead of 11, which makes proofs alone about twice as slow as the batch.

Small jobs skip the batch. From the step timings, a batch costs about 590 + 7.2 k µs for k one-share votes and the proofs
40 + 19.6 k; with two shares, 720 + 10.3 k and 80 + 29.4 k. They cross at 44 and 34, so the threshold is 40. It was 64
before the pairing was vectorized.

## The worst arrival order

The expected worst case was invalid shares arriving one at a time, since each then runs its own job with most vector lanes
empty. That is bad (14 to 15 ms), but the identity batch has its own fallback: one invalid identity signature in the first
quorum forces 101 single checks, about 1.7 ms more. The benchmark includes that order, and it is the worst.

## A vote with valid shares and a bad proof

The batch never reads proofs, so it accepts this vote; the fallback rejects it. Three ways to resolve that:

1. Always check proofs too. One verdict everywhere, but the batch becomes useless.
2. After a failed proof, check the shares by pairing and accept them if they pass. One verdict, but 49 such votes force
   49 pairings, which is the cost that proofs exist to avoid.
3. Accept both verdicts. An honest validator never makes a bad proof, so the blame is always right; the shares are valid,
   so the certificate is the same.

The third was chosen. It has one consequence for evidence: the offline check must be the proof, not a pairing, or it would
acquit a validator that the verifier rightly blamed. A failed batch never blames anyone by itself.

## Identity signatures

The first rule, later [relaxed](#halving-the-honest-view) and then [restored](#every-counted-vote-is-signed): a vote with valid shares and an invalid identity signature could have counted. Then a validator could equivocate with no
evidence against it, so the signatures are checked first, at 5.5 µs each in a batch: 2.5 ms per view.

## Suspects

A collector cannot know whether more honest votes will come. It asks for a job as soon as honest and suspect votes together
reach a quorum. The job checks the needed suspects' proofs first, and returns the other votes unchecked if too few pass.
The opposite order would split one batch of 101 into two of about 50, and pay a second pairing in every attacked round.

## Certificates need no randomness

A secret weight between the vote signature and the seed would put a random source into every client. Two separate equations
cost a second pairing, 690 µs. A weight hashed from both signatures needs neither, and costs two short multiplications.

## The cofactor rule

Decompressing and subgroup-checking 101 shares takes 5.2 ms; decoding them uncompressed takes 0.03 ms
(`cargo run --release -p morrow-crypto --example steps`). A notarize round has twice that, more than all its other work.
The price is 48 more bytes per share. `docs/internals/cryptography.md` has the argument.

The rule needs sums that are exact outside G1. Reading the `blst` source showed that `mult_pippenger` does not always run
Pippenger's method: below 32 points it switches to the windowed tables, and for one point to a ladder. A test at 101 points
would never reach those paths, but a four-validator network would. Small sums therefore use Morrow's own loop over complete
additions, and the tests run 14 sizes from 0 to 300 with small-order points.

## Model curve

The simulator runs this same verifier over the field of 2^61 - 1. A round of 101 two-share votes takes 22 µs, and its 49
late votes 7 µs. The profile's one surprise was the small-order key check, a tenth of the samples; it now compares one byte
first. Lagrange coefficients are products over the 49 absent signers, several small
factors per machine word, with no inversion: 6 µs on the model and 40 µs on the real field.

## Fuzzing

Six targets ran for seven minutes each with AddressSanitizer and debug assertions, and found nothing: `message` 11.3 million
runs, `certificate` 456,000, `signature` 194,000, `share` 141,000, `vote` 25,000, `arithmetic` 7,500. Random bytes almost
never decode as a signed vote, so the targets read their input as edits to a valid encoding. `blst`'s assembly is not
instrumented. The last two counts are low; they show that the targets work more than that the code is right.

## Halving the honest view

With 150 processes on one Zen 5 machine a view cost 50 ms per validator, and `perf` put 52% of it in share jobs: 36% at the
quorum and 15% for late votes. Identity signatures were about a tenth of the whole process, twice the estimate, because the
library's batches are slow below a few hundred signatures. On Zen 3, which has no IFMA, share jobs were 77% of 103 ms.

The gain of each change is computed from the step timings with IFMA; only the totals were timed as whole views.

| Change | ms per view | Cost elsewhere |
|---|---|---|
| A passing batch skips identity signatures, except in one job of 16 | 2.6 | Valid shares under an invalid signature count until an audit |
| The result joins the batch equation, which saves a pairing per round | 1.3 | A failed batch wastes an interpolation: 1.1 ms, or 3.2 without IFMA |
| 80-bit weights instead of 128-bit | 1.6 | 2^-78 per batch instead of 2^-126 |
| Non-adjacent form (`share-arithmetic.md`) | 0.5 | None |

| `view_ms`, alternating, three runs | Before | After |
|---|---|---|
| Zen 5, loaded | 27.2, 23.4, 25.6 | 13.7, 15.0, 14.1 |
| Zen 3, idle | 54.9, 56.7, 56.7 | 29.0, 28.1, 29.0 |

On the idle Zen 3 machine the whole validator went from 100.2, 102.8 and 103.5 ms per view to 62.9, 62.1 and 62.1, beside
Commonware's 95.2, 89.9 and 92.5. A round with one invalid share became dearer there, from 39 to 45 ms at the quorum.

On the loaded Zen 5 machine, with the transport's later changes too, three alternating runs gave 36.0, 38.0 and 54.8 ms
against Commonware's 77.7, 63.1 and 75.7. **The goal of half is met in one of those six pairs.**

The old order had a second line of defence: with leaked entropy a sender could fool the batch, but not the check of the
result. One equation loses that, so the weights now hash the shares as well, for 10 µs. Leaked entropy no longer fools
even the batch.

Skipping identity signatures loses little evidence. A vote is blamed only after its signature is checked, as before. An
equivocator that signs nothing escapes provable blame, but it always could, by showing each validator only one vote.

Options that were costed and not built:

| Option | Estimated ms per view | Why not |
|---|---|---|
| Interpolate, check only the result, and check all of a view's shares later | 2.8 | Unverified shares would enter certificates |
| Check every identity signature, pooled over eight views | Costs 1.0 more than the audit | A second queue of votes, for a fault that harms nobody |
| One job for the late votes of a view's three rounds | 0.65 | Their signer sets differ, so only the final exponentiation and one Miller loop are shared |
| Check late votes in a sample of rounds | Up to 2.7 | A single invalid share would go unnamed |
| Check late shares against the polynomial through the quorum's, with no pairing | None | It is a second interpolation |
| Keep one set of secret weights, and so each `r_i K_i` | 1.6 | The sums are variable-time, so long-lived weights would leak |
| Sign with one constant-time multiplication per IFMA lane | 0.85 | Secrets would leave `blst` |

The batch threshold fell from 40 votes to 20, since the proof path alone still pays for identity signatures.

With 49 of the 150 processes running `offset-shares` on Zen 3, on a busy host, a view went from 393, 287 and 179 ms per
validator to 140, 136 and 138. That is still twice the honest figure. The likely cause is the suspects' proofs, which are
checked as soon as they could complete a quorum. A short wait for honest votes would avoid most of them, and was not tried.

## Every counted vote is signed

"Skipping identity signatures loses little evidence" was wrong. With 52 zeroed signatures, 236 of 256 rounds were certified with no blame,
so enough equivocators to fork the log would have left no signed vote at any validator. Every job of an open round now checks them first.

| Option | Result |
|---|---|
| Check them after the certificate | Unsound: the certificate exists, and the signatures do not. |
| Check them in a job before the quorum is complete | Not built. It moves under 1 ms out of a latency of 1.3 s, and two batches cost more CPU time than one. |
| Check those of late votes too | Not needed, since they never count. They keep the audit. |

A failed batch does not repeat the check. `morrow bench shares --validators 150 --invalid K`, in CPU ms for all votes, three alternating runs
on a Zen machine with IFMA and more runnable threads than cores:

| | Before | After |
|---|---|---|
| K = 0 | 5.1, 7.1, 7.3 | 7.8, 6.6, 8.0 |
| K = 49, worst order | 29.2, 27.7, 31.9 | 28.6, 31.0, 30.3 |
| Whole view, K = 0 | 16.4, 17.9, 19.2 | 21.3, 18.9, 21.5 |

The runs are noisy, but the honest round is about a tenth slower, which agrees with 101 signatures at 5.5 µs. Tables for the 150 fixed
identity keys would remove only a tenth of that; see below.

## Cheaper arithmetic without IFMA

CPU µs for 101 inputs with the portable back end, from the `steps` example on a busy Zen 5. A view's steps add up to about 26,500: interpolation 6,500, identity signatures 5,300,
the batches' sums 5,400, their pairings 2,300, late votes 5,100 and signing 1,700. Field products take about three quarters of a sum's time, so only fewer of them can help.

| Change | Before | After | Kept |
|---|---|---|---|
| 48-bit weights: a G1 sum, a G2 sum | 664, 959 | 454, 541 | For late votes, which never count. That saves about 1,000 per view. |
| The same for counted votes, with a separate 80-bit weight on the result | | An estimated 1,600 less per view | No. It is 6% of a view, for a weaker bound on the shares that enter a certificate. |
| Tables of the 150 identity keys, with `curve25519-dalek`'s precomputed sums | 1,759 | 1,592 | No. I had estimated 950, but each commitment still needs its square root and its own table. |
| Lagrange coefficients as small integers, in groups with a common factor | 51 additions per share | An estimated 48 to 53 | Not built. For 101 random signers of 150 they have 215 to 250 bits, or 145 to 160 in groups of 8, and each group needs its own doublings. |

None of this could halve a view. Doing the work in fewer validators did more: see `one-machine.md`.

## Final figures on two processors

These are median CPU milliseconds for one notarize round of 150 validators, in each implementation's worst arrival order, with no offender known beforehand.
Zen 5 is an overloaded AMD EPYC with IFMA, whose load adds up to 60%. Zen 3 is an idle one without IFMA.

All 150 votes, of which K are invalid, by `morrow bench shares --invalid K` (one run on Zen 5, the worst of three on Zen 3):

| Machine | K | Morrow | Each share alone, by `blst` | Ratio |
|---|---|---|---|---|
| Zen 5 | 0 | 5.1 | 352 | 69 |
| Zen 5 | 1 | 19.2 | 309 | 16 |
| Zen 5 | 49 | 21.3 | 216 | 10 |
| Zen 3 | 0 | 11.4 | 279 | 24 |
| Zen 3 | 1 | 58.1 | 277 | 4.8 |
| Zen 3 | 49 | 61.2 | 246 | 4.0 |

Stopping at the quorum, by `cargo run --release --manifest-path baseline/Cargo.toml -- --repetitions 5` (the lowest ratio of three runs):

| Machine | K | Morrow | Commonware 2026.10.0 | Ratio |
|---|---|---|---|---|
| Zen 5 | 0 | 4.5 | 21.8 | 4.9 |
| Zen 5 | 1 | 12.8 | 115 | 9.0 |
| Zen 5 | 49 | 26.7 | 770 | 29 |
| Zen 3 | 0 | 11.0 | 21.7 | 2.0 |
| Zen 3 | 1 | 40.5 | 91 | 2.3 |
| Zen 3 | 49 | 55.9 | 629 | 11 |

Morrow checks the identity signatures and every share, while Commonware checks shares only if its result is wrong.
A whole view takes 12 to 22 ms on Zen 5, and 28 to 29 ms on Zen 3. Loading a key set takes 0.3 s and 7.4 MB.
