# Baselines

## Problem

A gain needs a fixed reference. Two are kept: Morrow's first working version, and the published implementation
of the protocol closest to Morrow's.

## The first working version

Commit `ca25af2b7f8e0f0cbcf8be2a731a6502aae72788`. It has no measurement script, so build it in a worktree and
point the current script at its binary:

    git worktree add ../first ca25af2b7f8e0f0cbcf8be2a731a6502aae72788
    cargo build --release --locked -p morrow --manifest-path ../first/Cargo.toml
    export MORROW_BINARY=../first/target/release/morrow
    scripts/measure-devnet 4 20000 10
    scripts/measure-devnet 16 20000 10
    scripts/measure-devnet 150 10 10

### One machine

32 idle AMD EPYC virtual cores, loopback, ext4. Three runs each, alternating with `f157d8e`, 46 commits later.
Each commit used its own load generator, so the latency difference includes the client's changes.
Every transfer was acknowledged. CPU and memory are means per validator.

| Validators | Transfers/s | Commit | p50 ms | p99 ms | CPU ms per second | Peak MiB |
|---|---|---|---|---|---|---|
| 4 | 20,000 | ca25af2 | 752, 702, 707 | 1,244, 1,204, 1,208 | 652, 482, 507 | 325, 276, 276 |
| 4 | 20,000 | f157d8e | 680, 680, 681 | 1,167, 1,167, 1,166 | 484, 461, 494 | 98, 90, 93 |
| 16 | 20,000 | ca25af2 | 770, 761, 744 | 1,267, 1,275, 1,241 | 707, 638, 623 | 271, 267, 266 |
| 16 | 20,000 | f157d8e | 701, 707, 708 | 1,190, 1,198, 1,197 | 601, 614, 635 | 91, 91, 90 |
| 150 | 10 | ca25af2 | 4,911, 4,956, 6,025 | 6,967, 6,640, 7,963 | 192, 195, 189 | 93, 94, 95 |
| 150 | 10 | f157d8e | 4,841, 4,846, 5,226 | 5,984, 6,570, 6,328 | 195, 194, 188 | 42, 43, 43 |

Latency at 20,000/s and memory improved. The CPU ranges overlap, so no CPU gain is shown.

**Wrong guess: that 150 validators at 10/s would give the cost of an empty view.** Both commits used 28 to 29 of the
32 cores, at 179 to 223 ms (`ca25af2`) and 161 to 180 ms (`f157d8e`) per view. `2c1d125` with its data on tmpfs, on
another machine of that size, took 95 to 97 ms with a p50 under 950 ms. The disk, the commit and the machine all
changed between the two, so the cause is not isolated.

### 150 machines

`ca25af2` on 150 four-core machines in three sites, with round trips of 30, 60 and 80 ms and 1 Gbit/s links.
One run each; the figures come from one of four load generators.

| Load | Result |
|---|---|
| 20,000/s | p50 876 ms, p99 1,425 ms; median 0.42 core and 252 MiB per validator |
| With 200 ms blocks | p99 770 ms |
| 200,000/s | Collapse: 44% of transfers unacknowledged after 20 s |

## Commonware's threshold Simplex

| Option | Measures | Use |
|---|---|---|
| Scheme calls in one thread (`morrow-baseline`) | The arithmetic of one notarize round | Kept; figures in `docs/internals/cryptography.md` |
| One process per validator (`simplex-validator`) | A whole view: cryptography, transport and journal | Kept; figures below |

`simplex-validator` runs commonware-consensus 2026.10.0 with the threshold VRF scheme, signatures in G1, authenticated
p2p and the tokio runtime. The leader waits one second and proposes a digest with no body. The leader timeout is 8 s, to
avoid nullify votes under load. Morrow carries 10 transfers/s with receipts, so the workloads are not equal.

    cargo build --release --manifest-path baseline/Cargo.toml
    TMPDIR=/dev/shm baseline/measure-simplex 150 12
    TMPDIR=/dev/shm scripts/measure-devnet 150 10 12

32 idle AMD EPYC virtual cores, tmpfs, Morrow at `2c1d125`, alternating runs:

| Validators | System | CPU ms per validator and view | Peak MiB |
|---|---|---|---|
| 150 | Simplex | 95.5, 93.2, 93.2 | 87, 86, 86 |
| 150 | Morrow | 95.4, 97.3, 96.8 | 39, 39, 39 |
| 150 | Morrow, `--delay-bound-ms 1000` | 101.3, 97.7, 101.7 | 39, 38, 39 |
| 50 | Simplex, one run | 38.2 | 36 |
| 50 | Morrow, one run | 54.4 | 28 |

A shared machine with 32 AMD EPYC virtual cores and AVX-512 IFMA, load average 12 to 194 before each run, tmpfs,
Morrow at `f157d8e`, alternating runs:

| Validators | System | CPU ms per validator and view | Peak MiB |
|---|---|---|---|
| 150 | Simplex | 76.4, 66.8, 78.0 | 87, 86, 86 |
| 150 | Morrow | 49.4, 53.1, 52.8 | 53, 55, 54 |

At 150 validators Morrow's median view cost 31% less CPU than Simplex's on the shared machine and 4% more on the idle
one. The cause is not isolated: the commits differ, and the idle machine's instruction set was not recorded.
All validators were honest, so the runs say nothing about invalid shares.
A sample holds 9 to 14 whole views, so one view at its boundary moves a figure by up to 10%.
