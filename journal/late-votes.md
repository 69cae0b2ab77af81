# Checking votes that no certificate needed

## Problem

A vote that arrives after its certificate is still checked, so that an invalid share is attributed. Each distinct subject needed its own job, in the
queue of sequencing. 49 validators that endorse random digests at 18 ranks caused 882 jobs per view, without one invalid or conflicting vote. On slow
machines receipts stopped: a model's review measured a median of 58.8 s under `flood-votes-slow`.

## Options

| Option | Result |
|---|---|
| Check only the certified subject | It never attributes an invalid share in a round without a certificate. |
| A token bucket of jobs per sender | One more rate to tune, and a batch has many senders to charge. |
| **Check only a subject that f + 1 validators signed** | Chosen. An honest validator signed it, so hostile ones cannot add subjects, and each has one vote per subject. |

Late votes also get one job at a time, at the lowest priority, and at most 32 old rounds wait for it. Votes for a rank are dropped if their view
cannot be guarded. `flood-votes-slow` now has a median of 882 ms and a p99 of 1,241 (n = 150, 20 s, seed 1). The parts were not measured alone.

An invalid share for an invented subject now goes unattributed. It is never verified or interpolated, so it costs nothing.
