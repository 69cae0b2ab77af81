# A run with power cuts, a replaced member and a wipe

## Problem

The promises had been checked under faults only on one machine, where SIGKILL keeps unsynced writes. A change through the validators had run with at most 31 processes, and never with hostile ones.
A model that wrote none of the validator designed `benchmark/fault_run/` and checked its record.

## Decisions

| Question | Decision | Reason |
|---|---|---|
| How do hosts coordinate? | They do not. Each admin polls `reconfigure status` at its own validator, and counts time from its own first start. | The hosts have no channel for commands, and a power cut also kills the runner. A log of events tells it which steps are done. |
| Who is wiped? | The busiest bank's validator, after a hostile member has been replaced | With 49 withholding, an earlier wipe exceeds f. |
| How do admins get the joiner's confirmation code? | From the bundle | `card --offline` refuses a joiner, so `prepare` starts a copy of one validator without peers. |
| Do hostile admins approve? | Yes, unless `--absent-admins` is given | By reading, absent members cost timeouts of 83 and 42 s, and each signer then verifies their ciphertexts. That took 446 s in the first ceremony of 150. No setting shortens it. |
| How is the log compared? | By sums for each block, and entry by entry on each generator | The histories have about 2 GB, which cannot be collected. |

Five altered records each failed the report: a wrong sum, a surplus transfer, other digests, a missing result and a damaged receipt.
A rehearsal of 31 validators on four overloaded cores did not read its logs in 25 s, so the checks got two minutes. That rehearsal also took the final state while hosts were stopping.

## Result

Commit 8fb26384 ran once on 150 virtual machines at 20,000 transfers a second, with 49 validators running `hide-blocks+flood-kinds`. Every check passed.
All 8,800,000 transfers were acknowledged, and each is in the log once. The 257 saved receipts verify, 156 of them under the new key.

| Seconds | Event |
|---|---|
| 30 to 35 | The proposal, and 151 approvals |
| 55 | The first power cut, in the key ceremony. Receipts resumed at 60 s, and the slowest took 19 s. |
| 131 to 139 | The next members have their shares. The joiner then fetched 314 blocks in 6 s. |
| 158 to 182 | The honest admins skip the 48 hostile members, which never report that they are prepared. |
| 184 | The handover. The slowest receipt around it took 6 s. |
| 200 | The wipe. That validator voted 11 s later, and was whole after 16 s. |
| 402 | The second power cut. Receipts resumed at 411 s, and the slowest took 21 s. |

Over the whole run, the p50 was 1.6 s and the p99 13.5 s, which is that of the power cuts.
The only process that exited was the removed member's. It had erased its keys, and so refused to start after the second cut.

The skip needed all 101 honest current admins, and four signed 20 s after the median. The runner waits until only hostile members have been late for 10 s, and the joiner was twice briefly behind.
The joiner did not sign, because its validator knew of no pending change.

## Other faults in a change

These ran with four or seven processes at 100 transfers a second, and their histories agreed with the log: wipes in the ceremony and after it, a pause through four changes,
two rival changes, a skipped joiner that comes late, twelve kills of all validators, and repeated and late approvals.
Restored keys and a wiped validator's member record [failed](bugs/outdated-validator-hides-record.md).
