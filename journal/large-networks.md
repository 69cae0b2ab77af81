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

## Queued votes

Statements were probably the wrong guess. Control bytes grow with n squared, so 150 validators at 62 Mbit/s, or 64 at 11 Mbit/s, have the upload times of 600 at 1 Gbit/s. Both broke `vote-queued` within 2 s,
and in the smaller run each of the three validators was the leader of its view. A proposal names up to n tips of 42 bytes and goes to n - 1 peers: 15 MB, or 120 ms, at 600. The leader's vote follows it.
The long run was not repeated. One with 600 validators at 3,000 transfers a second, where fewer lanes have a tip, broke nothing.

This is open. Tips could travel as positions with one checksum, as echoes do, but a voter that lacks a batch would then need a round trip before it could hash the proposal. That was not built.

The same trace showed 20 broadcasts of statements in 150 ms after the start, because every request for a snapshot flushed the pending statements to all peers. A snapshot now omits the pending ones instead.
With 100 validators, `flood-statements` and seeds 1 and 2, all validators sent 205,000 and 136,000 messages of statements instead of 284,000 and 172,000. The p99 was 1,420 and 1,073 ms, against 1,348 and 1,083, so latency did not gain.
