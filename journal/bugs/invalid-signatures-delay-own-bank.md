# One client's invalid signatures delayed the others

A model that tested limits and access control found it in release 0.3.0. A flood in which 1 signature in 16 was wrong raised the
own bank's median latency three to five times.

## Cause

A failed group of 32 is checked one by one, in jobs that all clients share, and nothing charged the sender for that.

## Fix and options

Each invalid signature adds 20 ms to its client's debt. Above 1 s of debt the API answers `busy`, for at most 10 s after the last
one. The router charges it, so ending the call early avoids nothing. Charging the lane's budget would punish the own bank too, and
separate jobs would still occupy the same threads.

## Cost

A client with over 50 invalid signatures a second also has its valid transfers refused. Without TLS, all local programs are one
client. What a client has queued before its pause is still checked.

## Test

`many_invalid_signatures_pause_only_their_client`.

## Measurement

The finder's script still failed, because its baseline is a valid flood. That starts the short block interval, which a paused flood does not. The right baseline has no flood.
These are the own bank's medians in three alternating runs of 12 s, with four validators on an idle machine with 32 cores:

| Flood | 0.3.0 | With the fix | Short interval, with the fix |
|---|---|---|---|
| None | 614 to 621 ms | 615 to 621 ms | Never |
| 1 signature in 16 invalid | 1,793 to 1,841 ms | 627 to 686 ms | Never |
| Valid | 355 to 364 ms | 357 to 422 ms | In each run |

The isolation is not complete. Beside the invalid flood, the p99 was 1.13, 1.59 and 1.66 s, against 1.10 s without a flood, and 2.3 to 2.7 s in 0.3.0.
