# A start retries its dependencies

## Problem

A port or a key service that was unavailable for 3 s ended the validator with code 1, after which the unit leaves it stopped. After a shared power cut that can hit a quorum.

## Decision

A service retries for 15 s, and then exits with 75, which the unit restarts.

| Other option (reasoned) | Why not |
|---|---|
| Only exit with 75 | Not every supervisor restarts, and most back off for minutes. |
| Retry without a limit | A mistyped address would look like a running service that serves no health check. |
| Retry only an unseal command that exits with 75 | Command lines of key services exit with 1 or 255 when the network is down. So the exception is the other way round: 77 means a wrong PIN. |

A locked data directory is not retried, because a second process with the same key should not wait to take over.

## Faults of the first version

| Fault | Fix |
|---|---|
| One start tried a wrong PIN on the share and on both cards, and three attempts lock many tokens. Beside a pending upgrade, release 0.4.1 tried it 99 times in about 80 s. | A process never runs a denied command again. An upgrade's check passes the 77 on, and is repeated only when its files change. |
| A key service that failed at a switch left `protocol-version` unwritten. A restart then ran the earlier binary, and 0.4.1 does not retry. | A selected binary records its version first. |
| A key volume that stalled for 10 s at a switch ended the validator with code 1. | The switch proceeds, as after a crash. |
| An upgrade's check refused a read-only key directory, although the validator votes with one. | It omits that test. |

The earlier binary repeats the check and stops for the switch, so those two fixes are also in release 0.4.1, from commit 32f60a2.

## Tests

`start_waits_for_its_port` and its neighbors in `startup.rs`.
