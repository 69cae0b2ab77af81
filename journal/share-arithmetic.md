# Share arithmetic: tables, complete formulas and AVX-512 IFMA

## Problem

With subgroup checks gone, a round is five sums of 101 points and two pairings. On plain `blst` those add up to 11.2 ms
per notarize round, against 17 to 18 ms for all of Commonware's round. The target was half of Commonware's, with identity
signatures on top, and 15 ms for the three rounds of a whole view.

All timings are the fastest of hundreds of alternating runs on one core of an AMD EPYC at 3.1 GHz. The host is shared, and
a single run of the same binary varied by up to 40%. The first comparisons used two runs each and were useless; taking the
minimum over 12 processes made 3% differences repeatable.

## Each step alone

`cargo run --release -p morrow-crypto --example steps`, in µs for 101 inputs:

| Step | `blst` call | Portable, first version | Portable | IFMA |
|---|---|---|---|---|
| G1 sum, 128-bit weights | 1,116 | 1,601 | 1,068 | 359 |
| G1 sum, 255-bit scalars | 2,199 | 2,717 | 2,078 | 632 |
| G2 sum, 128-bit weights | 3,253 | 1,448 | 1,448 | 570 |
| Proof equations | | 5,903 | 5,903 | 1,039 |
| Pairing equation | 679 | 679 | 679 | 383 |

## The design

- **Weights are `a + bλ`**, with 64-bit halves. They have the full 128 bits of entropy and need 64 doublings. Challenges
  have the same form, and each base of a proof is tabulated with its 2^64 multiple, so a response needs no more.
- **Complete projective formulas**, 12 products and 9 reductions per addition. They need no branch per lane and are exact
  on torsion points, which the cofactor rule requires.
- **Eight 52-bit limbs** leave 35 spare bits, so additions and subtractions need no reduction.
- **Lanes are points** in a sum and **equations** in the proofs. One vote arriving alone fills three lanes, and costs 77 µs
  against 190 on the portable back end.

## Roofline

The core issues two IFMA instructions per cycle (0.162 ns each, measured). An addition of eight points is about 2,700 of
them: 0.44 µs. An interpolation is about 1,015 addition equivalents: 450 µs. The measured 632 is 71% of that peak. Field
products take three quarters of the time, so the remaining headroom is in the number of products, not in their speed.

## What was tried

| Change | Before | After | Kept |
|---|---|---|---|
| Three independent reductions interleaved, after separate wide products | 738 µs per interpolation | 808 | No |
| Reduction steps issued between the rows of the product | 738 | 696 | Yes |
| Barrett division to split a scalar, instead of a bit loop | 650 | 625 to 648 | Yes |
| Key table window of 8 bits instead of 6 (7.4 MB instead of 1.9) | 675 per G2 sum | 510 | Yes |
| Miller loop and final exponentiation with Fp12 coefficients in six lanes | 690 per pairing | 375 | Yes |
| Portable G1 sums through `blst`'s buckets on split scalars | 1,601 and 2,717 | 1,068 and 2,078 | Yes |

Interleaving three reductions looked certain to win, since one reduction is a serial chain. It lost: the wide products
went through memory, and 10% of the profile became `memmove` and `memset`. Interleaving within one product hides the same
latency with everything in registers.

Sharing the vector algorithm with the portable back end was another wrong guess. Tables with batch-affine column sums were
24 to 43% slower than the plain `blst` call. They remain only for G2, where the tables are free, and for small sums.

The pairing was estimated at 175 µs and came out at 375. Two of eight lanes idle, lane shuffles take a fifth of the time,
and it uses the general squaring. Certificates from other parties still use `blst`'s pairing. That costs 0.3 ms each, and
keeps new arithmetic away from the one check that a forged certificate would have to pass.

## Not built

- **Batch-affine additions** need 12 product-or-reduction units instead of 21. After inversions, gathers and doublings, the
  estimate is 24% off a G1 sum and 2.2 ms per view. They have exceptional cases that a sender can force with small-order
  points, so they would need the complete formulas as a fallback too.
- **Cyclotomic squaring** would save an estimated 30 to 75 µs per pairing. Its linear term grows without a reduction, which
  takes back part of the gain.
- **Merging the check of the result into the batch** would save a pairing per round, but interpolates unverified shares.

## First result

A whole view went from about 21.5 ms (summed from its steps) with the first IFMA version to 18.4 to 18.8 ms measured, on a
lightly loaded machine. **The 15 ms goal is missed.** Late votes take about 5 ms of it, and signing 1.4 ms. Without IFMA
the honest round is 1.4 to 1.6 times as fast as Commonware's, which misses the factor of 2.

## Non-adjacent form

Fixed 4-bit windows cost 71 additions per interpolated share. A 5-bit non-adjacent form needs 43, and 8 for its table, if
the addends of each bit are gathered into full vectors. The table also holds each multiple's image under the endomorphism,
so that both halves of a scalar fill the same vectors. The portable back end halves the addends of all bits together, in
affine coordinates, with one inversion per level.

| µs for 101 inputs | IFMA before | IFMA | Portable before | Portable |
|---|---|---|---|---|
| G1 sum, 255-bit scalars | 645 | 554 | 1,939 | 1,624 |
| G1 sum of weights: 128 bits before, 80 after | 369 | 237 | 1,009 | 665 |
| G2 sum of weights, still with fixed windows | 573 | 360 | 1,474 | 914 |

The gain on the second row is almost all from the shorter weights. The estimate for the portable interpolation was
920 µs; it assumed 0.16 µs per addition, and the measured figure is about 0.3. The portable sums no longer use `blst`'s
bucket method, whose behavior on small-order points was undocumented. Batch-affine additions on IFMA would now save an
estimated tenth, and were not built.
