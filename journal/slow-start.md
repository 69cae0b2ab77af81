# Slow start between blocks

## Problem

A lane's batches and a block's receipts leave in one burst a second. Linux lowers the congestion window of a connection that was idle for a
retransmission timeout, so each burst may pay for slow start again. The runs on 150 machines could not show that, for two reasons: ten packets of
60,000 bytes hold a whole burst, and their kernel defaults to BBR. Most distributions default to CUBIC. I had known only the first reason.

## One connection

`scripts/tcp_probe.py bursts` between two 2-core virtual machines: Linux 7.3, 1,500-byte packets, a round trip of 60 ms. Each cell is the median of 30
bursts, one a second, in milliseconds from the write to a one-byte answer. The floor is 60. Peers and clients use the same kernel path, so it stands for both.

| Burst, KiB | 8 | 24 | 64 | 256 | 1,024 | Needs |
|---|---|---|---|---|---|---|
| CUBIC | 60 | 121 | 182 | 184 | 244 | |
| CUBIC, `tcp_slow_start_after_idle=0` | 60 | 61 | 61 | 62 | 66 | A setting for the whole machine |
| CUBIC, one byte every 100 ms | 60 | 60 | 61 | 62 | 123 | 3,000 more packets a second at 150 validators |
| **BBR** | 67 | 87 | 88 | 90 | 90 | One socket option, and the kernel module |
| CUBIC, 1% loss | 61 | 124 | 311 | 1,047 | | |
| The same with one byte every 100 ms | 62 | 183 | 305 | 921 | | |
| **BBR**, 1% loss | 68 | 137 | 133 | 168 | | |

So slow start costs one round trip above 14 KB, and three for a megabyte. I expected BBR to cost nothing. It keeps its window, but it paces at 2.89 times
the rate that it has seen, which is one burst per round trip. Every burst then takes almost half a round trip more.

## Validators

31 one-core machines in three sites, 1,500-byte packets, 2,000 transfers/s, commit b0f88fe without link-time optimization. One run of 15 s each, so the
end-to-end p99 mostly shows whether a flush missed its block.

| Variant | Batch until available, p50 / p99 | Receipt, p99 |
|---|---|---|
| CUBIC | 170 / 310 | 1,943 |
| BBR | 140 / 210 | 1,274 |
| CUBIC, `tcp_slow_start_after_idle=0` | 120 / 140 | 1,370 |

At 16,000/s the network tunnel and the validator saturated the one core, and every variant collapsed. BBR did worst there: it acknowledged 30% and 27% of two runs,
against 51% and 55% for CUBIC. Its pacing sends more and smaller groups of packets, which I take to be the cause. With 60,000-byte packets and three cores, I found no difference
beyond the noise: 110 / 160 for CUBIC, against 120 / 150 and 110 / 150 for BBR.

## Decision

Listeners and dialed peer connections select BBR. It removes most of the cost without a machine-wide setting or more packets, and it is the only option
that still carries a batch in time at 1% loss. It gives up about half a round trip against a tuned CUBIC on a clean path. If the kernel lacks the module, the
process warns once and keeps the system's algorithm.

A client's own socket is unchanged. Its submissions are a steady stream, and the bursts of receipts leave from the validator's socket.
