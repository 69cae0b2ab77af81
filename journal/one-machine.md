# Comparing releases on one machine

The new flow control had to leave 4 and 16 validators no slower than 0.2.0 (5e03e78), and 150 processes no slower than 0.1.0
(6cbc05c). The second target was missed at first, and is met since overloaded validators take certificates from peers. [A later section](#commit-cd84bca-against-earlier-releases) lists the runs, from
idle machines with 32 AMD EPYC virtual cores without AVX-512 IFMA.

## A suspicion that did not reproduce

On an overloaded machine, four validators that were offered 60,000 transfers/s once acknowledged only 15,000 to 19,000/s, and the lane
budgets were suspected. On an idle machine, 13295f4 acknowledged all of 80,000/s in three runs of 6 s, with a p99 of 534 to 771 ms
against 1,348 to 1,378 ms for 0.2.0. The two commits were not compared under CPU starvation.

## The CPU time of 150 processes

At 10 transfers/s, a view costs each validator 58 ms in 0.1.0, 93 ms in 0.2.0, and 78 to 80 ms at 13295f4. The regression therefore precedes
the new flow control. The table gives CPU ms per validator and second by thread name, from two samples of `/proc/PID/task/*/stat`
taken 10 s apart during `TMPDIR=/dev/shm scripts/measure-devnet 150 10 12`.

| Threads | 5e03e78 | 94e9b36 |
|---|---|---|
| `consensus-job` | 43.3, 42.6, 42.1 | 43.3, 41.6, 41.2 |
| `consensus`, user mode | 13.7, 14.5, 14.0 | 11.3, 10.5, 10.1 |
| `consensus`, kernel mode | 22.8, 22.8, 22.7 | 15.4, 14.3, 14.1 |
| `block-job` and `bulk-job` | 10.2, 10.1, 9.7 | 10.6, 10.2, 9.8 |

Nearly all of the gain since 0.2.0 is in the consensus threads. 0.1.0 was not sampled by thread, so the remaining 20 ms are not
attributed. 0.2.0 was not run at 2,000 transfers/s, so it is unknown which release added the 208 ms to the p99 at that rate.

## The simulator became slower

CPU seconds of alternating runs. The cause was not profiled.

| Command, after `morrow sim run --scenario honest` | 5e03e78 | 94e9b36 |
|---|---|---|
| `--validators 4 --views 3000` | 1.84, 1.61, 1.43 | 2.13, 1.98, 2.28 |
| `--validators 150 --views 60` | 7.53, 8.00, 5.81 | 11.85, 11.96, 11.37 |
| `--validators 150 --views 12 --rate 20000` | 21.30, 20.22, 18.61 | 25.49, 23.32, 22.30 |

## Figures of earlier commits

Cells list every run in order. CPU and memory are means per validator.

### Against the first working version

The two commits ran alternately, each with its own load generator, and with data on ext4.

    MORROW_BINARY=... scripts/measure-devnet VALIDATORS RATE 10

| Validators | Transfers/s | Commit | p50 | p99 | CPU ms per view | Peak MiB |
|---|---|---|---|---|---|---|
| 4 | 20,000 | ca25af2 | 773, 714, 707 | 1,269, 1,205, 1,202 | 618, 622, 604 | 323, 293, 298 |
| 4 | 20,000 | 7a3f4de | 631, 632, 627 | 1,118, 1,118, 1,112 | 500, 520, 463 | 104, 113, 109 |
| 16 | 20,000 | ca25af2 | 752, 743, 734 | 1,267, 1,238, 1,226 | 767, 755, 719 | 273, 267, 270 |
| 16 | 20,000 | 7a3f4de | 636, 637, 631 | 1,126, 1,128, 1,118 | 526, 543, 524 | 98, 101, 96 |
| 150 | 10 | ca25af2 | 6,955, 7,057, 6,025 | 10,543, 10,396, 8,569 | 272, 221, 206 | 99, 97, 93 |
| 150 | 10 | 7a3f4de | 781, 762, 755 | 1,264, 1,253, 1,255 | 60, 59, 61 | 39, 39, 39 |

With 150 validators the first version saturates the machine, and the later one keeps its one-second pace.

### Against Commonware's threshold Simplex

`baseline/` runs commonware-consensus 2026.10.0 (BLS12-381 threshold VRF scheme, authenticated p2p, tokio runtime) as one process
per validator. Its leader waits one second and proposes a digest with no body. Morrow carries 10 transfers/s with receipts, so it does
more work per view. 150 validators, data on tmpfs, alternating runs.

    cargo build --release --manifest-path baseline/Cargo.toml
    TMPDIR=/dev/shm baseline/measure-simplex 150 12
    TMPDIR=/dev/shm scripts/measure-devnet 150 10 12

| Machine and commit | System | CPU ms per validator and view | Peak MiB |
|---|---|---|---|
| Idle, 7a3f4de | Simplex | 90.9, 91.6, 92.9 | 87, 87, 86 |
| | Morrow | **59.4, 57.1, 58.7** | 40, 39, 40 |
| With IFMA, at a load average of 43 to 102, 8158f3e | Simplex | 79.2, 80.5, 74.2 | 87, 87, 87 |
| | Morrow | 53.6, 36.8, 34.1 | 39, 40, 39 |

The target of half of Commonware's CPU time is missed: Morrow takes 62 to 65% on the idle machine. About 38 ms of it are share
checks in three rounds, where Simplex has two. With IFMA it is under half in two noisy runs of three.

### Growth with the number of validators

`TMPDIR=/dev/shm scripts/measure-devnet VALIDATORS 10 12`, at commit 8158f3e. 300 processes fit the machine only with
`--block-interval-ms 3000 --delay-bound-ms 500`.

| Validators | p50 | p99 | CPU ms per view | Peak MiB |
|---|---|---|---|---|
| 4 | 520, 521, 520 | 1,020, 1,021, 1,020 | 16.0, 17.3, 16.4 | 20, 20, 20 |
| 16 | 525, 525, 524 | 1,025, 1,024, 1,024 | 21.8, 21.8, 21.1 | 22, 23, 22 |
| 50 | 547, 545, 547 | 1,046, 1,044, 1,044 | 31.4, 31.5, 30.9 | 28, 28, 27 |
| 150 | 726, 727, 727 | 1,227, 1,226, 1,228 | 57.0, 57.3, 56.5 | 43, 43, 43 |
| 300 | 2,730, 2,742, 2,759 | 4,180, 4,211, 4,239 | 104.1, 104.2, 106.1 | 55, 55, 55 |

A view costs each validator about 16 ms plus 0.3 ms per peer. From 7 validators, the erasure code's tables now add about 8 MiB to the
memory figures of this section.

## A profile against 0.1.0

One later profile of ten validators in each release, on a busy machine with IFMA, puts most of the difference in the consensus threads: 3,896 samples against 2,304,
over half of them in the kernel. A validator makes about 630 control writes per block, against 460, and sends three times as many statement messages. That is the price of
making availability a reliable broadcast. Wider slots would save those packets and delay the tips; `statement-slots.md` has that trade.

## Taking certificates from peers

That profile misled me, because it came from a machine with IFMA. On the idle Zen 3, samples of four validators over 10 s were:

| Threads | 6cbc05c | Every validator combines | Eight combiners per round |
|---|---|---|---|
| Jobs at the quorum | 3,990 | 5,160 | 1,100 |
| Late votes and other jobs | 1,100 | 1,040 | 1,800 |
| Consensus | 1,940 | 3,370 | 3,280 |

Share jobs were over half of the CPU time, and nearly all of the latency: all 150 start together, so an 18 ms job took 60 ms. The identity signatures that 0.1.0 skipped
explain their growth. The arithmetic is near its floor (`share-verification.md`), but all 150 jobs compute the same 48 bytes.

| Option | Verdict |
|---|---|
| Collectors combine for everyone, always | One more message delay in each of three rounds, on networks that have CPU time to spare. |
| Check only the interpolated result, and the shares afterwards | An estimated 30% off the job, but unverified shares would enter certificates. |
| Cancel the job when a peer's certificate arrives | Jobs that share cores all end together, and durability certificates were not broadcast. |
| **An overloaded validator waits for one of eight combiners, for a bounded time** | Chosen. It changes nothing while a job takes under Δ / 3, or with at most eight validators. |

| 150 processes, 10 transfers/s | p99 | CPU ms per view |
|---|---|---|
| 13295f4 | 1,292, 1,297, 1,275 | 78.4, 78.6, 74.4 |
| With compressed statements, sorted recipients and 48-bit weights for late votes, while profiled | 1,324, 1,307, 1,286 | 83.2, 80.4, 77.7 |
| With the wait, and recipients unsorted again, while profiled | 1,160, 1,166, 1,157 | 54.0, 57.4, 54.2 |
| With the wait outlasting the mode, one run of 70 s | 1,147 | 52.4 |

The third row was too good for its rule. The wait applied only in the overloaded mode, and the wait itself removes the contention that causes that mode. The validators were still
overloaded only because their average job time decayed slowly from the start of the network. A longer run would have settled where jobs again take Δ / 3. So the average now follows
each rare job more closely, and the wait lasts until one times out or jobs take under Δ / 8. A single slow validator among fast peers gets no durability certificate from them, so its wait ends with the mode.

Single runs with 49 hostile processes at 100 transfers/s, against 809d822: `invalid-shares` had a p99 of 1,418 against 1,892, and `censor-stall` 2,961 against 3,224.

The cost falls on validators that are slow on machines of their own, since no contention is removed there. With 16 simulated machines that are up to 50 times slower than nominal, the p50 rose from
830 to 842 ms and the p99 stayed at 1,325. In 100 seeds of ten scenarios on such machines, three listed an honest proposer, with and without the change.

The wait also hid the `bisection` weakening: its validators became overloaded and took certificates from peers, so views were only 4% slower. The weakening now turns the wait off.

## What remains

Half of Commonware's time would be 45 ms, against 56. The consensus thread is now half of a view. It makes about 700 control writes per block on this machine, where three
rounds of votes need 447. One slot of reports adds 149, and health queries with their answers up to 55. The slot lets validators confirm the early flush in time to notice a censoring leader,
so it stays. Sending health queries with a vote would save an estimated 1 ms, and was not built.

## Commit cd84bca against earlier releases

The tables below come from idle machines with 32 AMD EPYC virtual cores **without** AVX-512 IFMA, where cryptography costs
several times as much. All validators and the load generator share the machine, on loopback. The commits of one table ran
alternately, each with its own load generator. Cells list every run in order. Latency is in milliseconds, and CPU and memory are
means per validator. Every transfer was acknowledged in the comparisons with releases.

    cargo build --release -p morrow
    scripts/measure-devnet VALIDATORS RATE SECONDS

### 4 and 16 validators, against 0.2.0

Runs of 6 s, with data on ext4. Commit 5e03e78 is 0.2.0.

| Validators | Transfers/s | Commit | p50 | p99 | CPU ms per second | Peak MiB |
|---|---|---|---|---|---|---|
| 4 | 20,000 | 5e03e78 | 635, 630, 639 | 1,117, 1,109, 1,123 | 493, 465, 513 | 114, 109, 112 |
| 4 | 20,000 | cd84bca | 625, 634, 636 | 1,114, 1,119, 1,123 | 472, 529, 515 | 110, 106, 109 |
| 16 | 20,000 | 5e03e78 | 639, 642, 645 | 1,132, 1,136, 1,132 | 557, 559, 564 | 108, 107, 108 |
| 16 | 20,000 | cd84bca | 637, 640, 648 | 1,125, 1,128, 1,137 | 565, 587, 580 | 107, 106, 110 |
| 4 | 80,000 | 5e03e78 | 814, 829, 813 | 1,347, 1,377, 1,348 | 1,761, 1,892, 1,787 | 207, 209, 204 |
| 4 | 80,000 | cd84bca | 413, 419, 406 | 739, 756, 575 | 1,741, 1,808, 1,855 | 208, 211, 193 |

At 20,000 transfers/s, the latency equals that of 0.2.0 within the spread of the runs, and sixteen validators take 4% more CPU time. At 80,000,
cd84bca completes four views a second, which halves the p50 for the same CPU time.

### 150 validators, against 0.1.0

With `TMPDIR=/dev/shm`, for 12 s at 10 transfers/s and 8 s at 2,000. Commit 6cbc05c is 0.1.0.

| Transfers/s | Commit | p50 | p99 | CPU ms per view | Peak MiB |
|---|---|---|---|---|---|
| 10 | 6cbc05c | 760, 738, 736 | 1,248, 1,236, 1,232 | 63.0, 61.2, 58.2 | 49, 49, 49 |
| 10 | cd84bca | 660, 676, 721 | 1,158, 1,165, 1,165 | 54.9, 58.0, 56.0 | 64, 65, 65 |
| 2,000 | 6cbc05c | 913, 928, 904 | 1,407, 1,430, 1,409 | 148.1, 146.0, 140.3 | 62, 63, 63 |
| 2,000 | cd84bca | 894, 891, 913 | 1,386, 1,391, 1,408 | 126.1, 130.9, 130.8 | 83, 83, 83 |

By medians, the p99 is 71 ms lower than in 0.1.0 at 10 transfers/s and 18 ms lower at 2,000. The CPU time is 8 to 10% lower, and the memory a third higher.

The 150 processes compete for 32 cores, so they become [overloaded](../docs/internals/protocol.md#modes) and take most certificates from each other. A validator with cores of
its own combines every quorum itself. With that work, a view at 10 transfers/s costs 78 to 83 ms on this machine.

### Commit cd84bca against Simplex

The method is [the same as above](#against-commonwares-threshold-simplex).

| System | CPU ms per validator and view | Peak MiB |
|---|---|---|
| Simplex | 88.7, 94.6, 90.1 | 87, 86, 86 |
| Morrow, cd84bca | 54.9, 58.0, 56.0 | 64, 65, 65 |

**The target of half of Commonware's CPU time is missed:** Morrow takes 61 to 62%. It checks shares in three rounds, where Simplex
has two. Whole views of this commit have not been compared on a CPU with IFMA. [Cryptography](../docs/internals/cryptography.md#cost) compares one notarize round, with and without it.

## Earlier figures of the interfaces

### Gateway

Four validators and the gateway ran on a 32-core AMD EPYC virtual machine, without TLS. One key paid new references in batches of 100, with stored receipts. Each row has three runs.

| Script | Offered | Result |
|---|---|---|
| [`measure-gateway-capacity`](../scripts/measure-gateway-capacity), with 8 cores for the gateway | 100,000/s for 12 s | All paid, with a p99 of 758, 748 and 794 ms, under 600 MiB of memory and 290 bytes of state each |
| The same | 300,000/s for 10 s | 1.22, 1.27 and 1.31 million paid, with a p99 of 1.8, 1.7 and 2.0 s |
| [`measure-gateway`](../scripts/measure-gateway) | 20,000/s for 6 s | The p99 is 58, 14 and 15 ms above that without a gateway |

### Python

One process got 26,400, 27,900 and 26,700 verified receipts a second from `submit_all` (300,000 presigned transfers, four local validators, one-second blocks,
four cores of a busy AMD EPYC). Signing takes another 50 µs each. Repeated or expired transfers, and all transfers to validators of release 0.4.0, go one by one, at 1,000 to 2,000 a second.

On a shared machine, `follow` verified 62,100 to 68,500 transfers a second in three reads of 100,000, and the example ledger applied 20,100 to 24,800.

### Commands

`TMPDIR=/dev/shm scripts/measure-client`, three runs on an idle machine with 32 AMD EPYC virtual cores, at commit 083f898. It
times whole processes against four validators on loopback, with their output going through a pipe.

| 10 s of traffic at | `follow --json`, ms | Times the live rate, worst run | `receipt`, ms | `verify`, ms |
|---|---|---|---|---|
| 20,000/s | 104, 119, 115 | 84 | 10, 12, 9 | 6, 6, 9 |
| 200,000/s | 922, 910, 809 | 10.8, for a target of 10 | 14, 10, 17 | 10, 6, 7 |
| 2,000/s with 4 KiB memos | 218, 207, 183 | 45 | 9, 9, 10 | 9, 8, 6 |

At 200,000/s `follow` uses two to three cores, and needs 3 Gbit/s to stay at ten times the live rate.

### Cost of a failover

Seven local validators at 5,000 transfers/s for 12 s, of which 40% prefer the faulty one. The runs are short, so the one
failover decides p99. Three runs each of `morrow bench load --busiest-validator 6 --busiest-share 0.4`, on a busy shared
32-core AMD EPYC:

| The busiest validator | p99, ms | Maximum, ms |
|---|---|---|
| Is killed (`kill -9`) | 1,118, 1,108, 1,553 | 1,167, 1,142, 1,689 |
| Hangs (`kill -STOP`) | 1,905, 1,827, 1,903 | 2,038, 2,128, 2,191 |
| Is one of two attackers (`devnet --byzantine 2 --behavior censor`), who also lead views | 2,875, 2,968, 3,213 | 3,615, 4,661, 3,965 |

## Release 0.4.0 against 0.5.0

`scripts/measure-interfaces` first offered four validators 400,000 transfers/s. That exceeds the capacity of both versions on this machine: the p99 was 9 to 12 s in both,
so the case measured only a queue. It now offers 250,000/s.

Commits 5b85010 and d4185b48 then ran alternately, three times each, on an idle 32-core AMD EPYC without AVX-512 IFMA. There are four validators and times are in milliseconds, unless stated.
The host delayed the virtual cores by 6, 61 and 24 s in total in the runs of 0.4.0, and by 3, 16 and 9 s in those of 0.5.0, of about 1,000 s of CPU time each. That may have widened the gap at 250,000/s.

| Measure | 0.4.0 | 0.5.0 |
|---|---|---|
| 16 validators, 20,000/s: p99 | 1,149, 1,135, 1,140 | 1,149, 1,129, 1,121 |
| The same: p50 | 655, 646, 653 | 657, 642, 636 |
| The same: CPU ms per second | 586, 566, 616 | 600, 594, 579 |
| The same: MiB each | 112, 110, 111 | 148, 146, 141 |
| 250,000/s, raised data budget: p99 | 3,174, 3,617, 4,641 | 2,333, 2,415, 1,832 |
| The same: p50 | 2,075, 2,456, 3,121 | 1,635, 1,714, 1,321 |
| The same: CPU ms per second | 4,942, 5,152, 5,326 | 4,442, 4,423, 4,569 |
| The same: MiB each | 470, 446, 499 | 563, 557, 575 |
| The same: unacknowledged transfers | 0, 0, 20,885 | 0, 0, 0 |
| Gateway, 20,000/s in batches: p99 | 1,188, 1,163, 1,163 | 1,122, 1,134, 1,129 |
| The same schedule without a gateway: p99 | 1,114, 1,105, 1,109 | 1,124, 1,119, 1,124 |
| That gateway's peak MiB | 285, 310, 310 | 232, 244, 243 |
| Gateway, 5,000/s singly: p99 | 1,172, 1,154, 1,165 | 1,137, 1,131, 1,174 |
| The same schedule without a gateway: p99 | 1,102, 1,096, 1,093 | 1,091, 1,095, 1,094 |
| `submit`, one payment | 284, 509, 482 | 385, 354, 367 |
| `submit --file`, 1,000 rows | 497, 499, 496 | 487, 488, 492 |
| Its rerun | 45, 44, 47 | 38, 49, 44 |
| `submit --file`, 300,000 rows | 7,343, 9,292, 9,162 | 5,115, 6,114, 4,993 |
| Its rerun | 478, 635, 608 | 1,082, 986, 1,192 |
| `submit --file`, 20,000 rows with 4 KiB memos | 1,836, 1,762, 1,656 | 1,530, 1,627, 1,508 |
| Its rerun | 328, 375, 348 | 294, 280, 380 |
| `follow`, 10 s of 20,000/s | 187, 207, 213 | 730, 737, 732 |
| `follow`, 10 s of 200,000/s | 1,030, 977, 1,061 | 7,219, 7,230, 7,230 |
| `follow`, 10 s of 2,000/s with 4 KiB memos | 311, 310, 333 | 1,799, 1,810, 1,807 |
| `receipt` at 20,000/s | 118, 126, 125 | 18, 24, 18 |
| `receipt` at 200,000/s | 126, 130, 125 | 22, 25, 18 |
| `receipt` with 4 KiB memos | 121, 123, 125 | 19, 23, 27 |
| `verify` at 20,000/s | 7, 11, 10 | 8, 9, 9 |
| `verify` at 200,000/s | 9, 10, 11 | 13, 13, 13 |
| `verify` with 4 KiB memos | 8, 13, 7 | 9, 13, 14 |
| Python, 30,000 transfers | 26,628, 20,521, 18,750 | 3,511, 3,543, 3,482 |

`follow` is now bound by the limit on a validator's streams, which keeps them from delaying receipts: 2 million transfers of 170 bytes take 7.1 s at 48 MB/s. At 200,000/s a ledger therefore catches up at only 1.4 times the live rate, unless it follows an observer.
The slower rerun, the larger memory and the 3 ms of `verify` at 200,000/s were not profiled.

An earlier pass had one `submit` 90 ms slower. That did not recur: the new runs lie inside the range of the old ones.
