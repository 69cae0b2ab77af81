# Networks of 300 and 600 validators

Commit 38414a45, `honest` at 20,000/s, seed 1, one run each, with 2 to 7 s of measured load. Messages and cores are per validator.

| Validators | p99, ms | Messages/s | Of those, reports | Median cores | Machines: p99, cores |
|---|---|---|---|---|---|
| 150 | 1,342 | 3,200 | 850 | 0.20 | 1,333, 0.37 |
| 150, 200 ms blocks | 608 | 8,300 | 2,570 | 0.38 | 598, 0.48 |
| 300 | 1,095 | 15,700 | 5,570 | 0.48 | |
| 600 | 2,021 | 26,300 | 9,300 | 0.68 | |

The model was not fitted to these machines. Its p99 is within 2%, and its CPU time is 21% and 46% too low. The second gap is partly
a difference of modes: the machines spent half of that run in the short interval, and the simulation 7%.

The runs of 300 and 600 spent over half of their time in the short interval. At 600, statements take 9.1 MB/s beside 3.4 MB/s of transfers,
and three votes waited over Δ behind them (`vote-queued`). That run took 43 CPU minutes. Nothing was changed in response.
