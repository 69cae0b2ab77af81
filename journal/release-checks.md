# Checks of earlier releases

These are the recorded runs of 0.4.0 and 0.3.0, failures included. [Testing](../docs/internals/testing.md) has the method.

## Release 0.4.0

Models ran these on one machine with 32 cores, mostly at a load average above 100. Those that ran real processes had written none of the fixes.
After 8ad1ee4, whose code equals a2cc93c, only one rule for references has changed. The last testers still found new bugs, and the [known issues](../README.md#known-issues) list the open ones.

| Check | Commit | Result |
|---|---|---|
| 150 validator processes with 49 running `offset-shares`, Δ = 2 s and 5 s blocks: two power cuts of all, a wipe and a replaced member | 4f97105 | No violation in 5,648 acknowledged transfers |
| The same with one power cut | 8ad1ee4 | **Incomplete.** It recovered from the cut and the wipe. A tester's mistake then aborted the change of members, and the final checks did not run. |
| 12 recorded runs with 4 to 7 validators, 248 faults and 37,569 acknowledged transfers | 8ad1ee4 | No loss, fork or double payment. **One run failed** on a `/safez` answer, which may be the checker's error. |
| 184 scripts of earlier finds, 20 of them adapted to today's procedures | 8ad1ee4; payments also 4d0e929 | **Eight failed.** Seven show known issues, and one missed a [latency ratio](bugs/invalid-signatures-delay-own-bank.md#measurement) of 2 with 2.13. |
| `scripts/check-upgrade` from each release | 8ad1ee4 | Passed |
| `scripts/check-procedures` | 8ad1ee4 | Seven cases passed. **`full_disk` failed** in its initial load on four shared cores, and passed alone. |
| `morrow sim sweep --seeds 60000 --first-seed 210000000`, in two parts | a2cc93c | **[One stall](bugs/corrected-clock-refuses-votes.md)** |
| `DURATION=60 scripts/measure-stalls` for the 18 attacks without a [row](stall-cost.md#twenty-minutes-from-an-attacks-start) | 588a930 | No violation |
| The README's `demo` and `cargo test` on a fresh clone | 4f97105 | Passed |
| Each fuzz target for 120 s, without a sanitizer | b1de208 | [One failure](bugs/validator-set-has-two-encodings.md), since fixed |

Not checked: separate machines, systemd, 300 validators, and 20,000 transfers/s at 150 validators.
`.ci/run` needs an otherwise idle machine: beside other load, some of its checks that use real time failed.

## Release 0.3.0

The remaining results are for 0.3.0. No run found a lost, repeated or forged transfer, a fork, or a false answer. Two promises of speed were missed: [one stall](#separate-machines) after a partition, and
prompt refusals on [overloaded links](#overloaded-links). **The runs on separate machines used earlier commits than the others, and had at most 49 validators.** This check
has not been run with 150 validators on that release.

Each figure is from one run. Unless stated, it is from commit 1157afc on a virtual AMD EPYC machine with 32 cores, which other work kept at a load average of 17 to 110.
Such runs show correctness. [Performance](../docs/reference/performance.md) has the speed.

### One machine

| Check | Result |
|---|---|
| The 11 cases of `.ci/check-faults` | No violation |
| Its case `combined`, with two changes of epoch and the default lifetime, against `equivocate`, `withhold-scarce`, `withhold-finalization`, `split-vote-guard`, `replay-transfers` and `censor-stall` | No violation |
| 13 validators in two network namespaces, of which 3 run `mixed`, with gateways. Three partitions of 12 s leave no quorum, at 20,000 transfers/s. | No violation. All 2,000,000 transfers were acknowledged, and blocks resumed within 0.6 s. |
| The 8 cases of `scripts/check-procedures` | Passed |
| `scripts/check-upgrade` from 0.1.0 and from 0.2.0 | Passed |

### Separate machines

Each validator had its own virtual machine, and the clients had two more. The clients were the load generator, `submit`, the Python client, two gateways and an observer. During
the faults, each member ran its own steps of a [change](../docs/operate/reconfiguration.md) that replaced one or two attackers. A power loss drops all unsynced writes, also those of key files.

| | 13 validators | 49 validators |
|---|---|---|
| Commit | 809d822 | 1bea699 |
| Cores each; round trips between sites | 1; 60 ms | 2; 30, 60 and 80 ms |
| Attackers running `mixed`, and honest validators that fail beside them | 2 and 2 | 13 and 3 |
| Faults of those honest validators | Power loss, pause, partition, wipe, restored backup | Power loss, pause, partition, wipe |
| Load, for 300 s with 2% retries | 3,000/s | 20,000/s |
| Acknowledged | All 900,000 | All 6,000,000 |
| References that the gateways paid, each once | 1,512 | 1,515 |
| Blamed | Exactly the attackers | Exactly the attackers |
| First block after the start that follows a power loss of all honest validators, twice | 1.5 s, 1.5 s | 1.6 s, 1.7 s |
| First block and first new payment after a 12 s partition with no quorum | 0.7 s, 3.1 s | 0.6 s, 7.5 s |
| Longest time with a quorum and no durable block | 1.5 s | **5.8 s** |
| Violations | None | One `stall`, whose limit is 5 s |

The stall followed the partition. The validators on its smaller side took up to 8 s to process the block that held the backlog, and a receipt needed some of them.
Another load disturbed 13 machines of that run during the wipe and the second power loss, but not during the stall.

### One hour

```sh
python3 -m fault_harness run --records /tmp/soak --rate 2000 --duration 3600 --retry-fraction 0.01 \
    --faults --sample-interval 1 --steady-after 400
```

All 7,200,000 transfers were acknowledged, the slowest in 1.2 s, and there was no violation. From the first third to the last, the four validators' resident memory went from
67.1, 67.2, 71.6 and 68.7 MiB to 67.7, 67.6, 70.6 and 68.7. Each kept a median of 35 descriptors.

### Overloaded processors

```sh
python3 -m fault_harness overload --records /tmp/overload --transfer-lifetime-ms 300000 --duration 930
```

Ten validators with default parameters shared one core, on which they sustained 3,826 transfers a second. They were offered 95,478 a second, acknowledged 3,206, and refused the
rest with `busy`. There was no violation, and the longest gap between blocks was 1.3 s. Once the duplicate window was full, their mean memory went from 129 to 132 MiB, and the peak of any was 159.

A validator that falls behind while its core is saturated says that it is catching up, and [pauses its live data](../docs/internals/protocol.md#catch-up).
That is tested for full links, and not for full cores.

### Overloaded links

Four validators each had a network namespace, limited to 20 Mbit/s each way by `tc ... tbf`, and a `--data-budget` of half that. `bench load --timeout 15` sent transfers with
4 KiB memos, 40% of them to one validator. There was no violation, the longest gap between blocks was 1.3 s, and no validator used over 76 MiB.

| Offered a second | Seconds | Acknowledged | Median latency | p99 |
|---|---|---|---|---|
| 200 | 20 | All | 0.6 s | 1.1 s |
| 300 | 20 | 93% | 1.0 s | 2.2 s |
| 5,000 | 180 | 0.5% | 7.4 s | 14.9 s |

In the last row the submissions alone exceed the links. The network still orders about 270 transfers a second, but only 23 a second get their receipt in time. The others end as `unknown`,
and a retry finds them. So the client's [handling of an overload](../docs/integrate/client-guide.md#overload) does not protect a link that the client itself can fill.

### Fuzzing

At commit 1157afc, each target ran on one core of a shared AMD EPYC virtual machine, with no failure. `validator` and `vote` ran for one minute, and the others for 8.

| Target | Input | Runs |
|---|---|---|
| `message` | Peer frames and messages | 1,954,271 |
| `validator` | Sequences of edited peer messages, into a whole validator | 5,248 |
| `vote` | Votes and their identity signatures | 585,510 |
| `certificate` | Certificates | 941,867 |
| `proof` | Transfers, receipts and evidence | 3,093,974 |
| `api` | gRPC requests and responses | 198,004 |
| `gateway` | The gateway's JSON bodies, references, queries and tokens | 726,214 |
| `document` | Genesis and receipt files | 1,021,614 |
| `data_directory` | Every file of a data directory, without checksums | 39,665 |
| `archive` | Archives | 314,397 |
| `collector` | Hostile shares in a round | 26,710 |
| `share` | Curve points, against `bls12_381` | 324,249 |
| `signature` | Ed25519 signatures, against `ed25519-consensus` | 496,328 |
| `signature_batch` | Batches of up to 806 Ed25519 signatures with crafted keys, `R` and `s`, against `ed25519-consensus` | 46,875 |
| `arithmetic` | The IFMA back end against the portable one | 26,924 |
| `ceremony` | Messages of a change's ceremony, which their author edits and signs again | 39,208 |
| `change` | Rosters with their cards, change files, packages and the handovers of an archive | 434,924 |

## Share verification against its targets

Stopping at the quorum, from `cargo run --release --manifest-path baseline/Cargo.toml -- --repetitions 5` at commit cd84bca. Each row has the lowest ratio of three runs, on both machines.

| Machine | K | Morrow | Commonware 2026.10.0 | Ratio | Target |
|---|---|---|---|---|---|
| Zen 5 | 0 | 4.5 | 21.8 | 4.9 | 5.5 as in 0.1.0, missed |
| Zen 5 | 1 | 12.8 | 115 | 9.0 | |
| Zen 5 | 49 | 26.7 | 770 | 29 | 25 as in 0.1.0, met |
| Zen 3 | 0 | 11.0 | 21.7 | 2.0 | |
| Zen 3 | 1 | 40.5 | 91 | 2.3 | |
| Zen 3 | 49 | 55.9 | 629 | 11 | |

These figures include the quorum's identity signatures, which 0.1.0 checked in only one honest round of 16.

## Cost of the key ceremony

With 150 members, each needs 33 s of CPU time. A dealing has 193 KB, and the whole channel 30 MB. Each member also stores the dealings, so a rehearsal needs about 5 GB while it runs.
The figures are from one run of `time morrow dkg rehearse --validators 150 --directory DIR` with a development build, on an overloaded 32-core AMD EPYC.
Without the verifiable encryption, a release build needed 11 to 13 s, and the channel had 5 MB.

Skipping a member adds about 640 multiplications in G1 per dealing to each signer's `step`. With 49 of 150 members skipped, that step took 446 s in one run on the same machine.
