# A new observer stayed unready beside full disks

A model that tested the fixes of overload found it. No release had it. With two of four disks nearly full, a new observer had every block and kept reporting that it was catching up.

**Cause.** It [took the network's height only from ready sources](stale-observer-reports-ready.md). In that state [no validator is ready](full-peers-hold-submissions.md), although blocks continue.

**Fix.** A whole source counts too. A quorum has confirmed its height, whether or not it takes transfers.

**Options.** Leaving full disks out of the status's `is_ready` would make it differ from `/readyz`, and it is signed for the proof of an epoch.

**Limits.** If every validator also lacks old blocks, the observer still waits for disk space.

**Test.** `test_whole_source_that_takes_no_transfers_confirms_readiness` in `python/tests/test_observer.py`.
