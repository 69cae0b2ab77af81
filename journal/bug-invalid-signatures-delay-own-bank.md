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

## Not confirmed

On the release build, the finder's script still failed in two of two runs. The own bank's median was 669 and 677 ms beside the invalid flood, and 244 and 268 ms beside a valid one, with no `busy` answer.
About 630 ms is the usual median with one-second blocks. So the valid flood probably turns on the short interval, which the paused one no longer does. That was not checked, and **the bug counts as open** until it is.
