# The key directory records the data directory's id

The [vote serial](vote-serial.md) has since closed the 5 s between renewals, and a validator no longer votes with a read-only id directory.

## Problem

A validator started before its data volume was mounted, recovered into an empty directory, and voted. When the volume returned during a restart of all validators, it resumed from the outdated vote log
without a warning. The creation time of `votes.log` identifies an inode, and not the latest one. A backup of hard links passes that check too, as does any copy on a file system without creation times.

## Options (reasoned; only the last was built)

| Option | Why not |
|---|---|
| Refuse an empty directory without a flag | A replaced disk would need an operator, and backups would still pass. |
| A random id for each new directory | Every backup of that directory has it. |
| A random id for each start | A restored key backup would look like lost state, and more than f of them would halt the network. |
| Renew the id at each start | After a shared power cut, more than f validators can start before their volumes are mounted. None of them can vote, yet all would have voided their real directories. |
| **A serial and a nonce, renewed before the first vote, every 5 s and at a stop** | |

The data directory is written first, so only a key directory is ever behind after a crash. A renewal first copies an id that is ahead to the key directory.
Otherwise two crashes in a row would lift a directory above its later replacement. The nonce separates the two if their serials are equal.

A renewal costs four syncs. Only a run's first vote waits for one. A read-only key directory gets a warning and no protection, because 0.4.0 voted with one.

## Faults of the first version

A model that had written none of it found these, the first four on real processes.

| Fault | Fix |
|---|---|
| A machine was rebuilt from its key backup, and voted before its volume was attached. The serials began again at 1, so the outdated volume was ahead and counted as current. | The serial is at least the wall clock. Only detection after such a restore depends on that clock. A random id for each directory would need none, but a read-only key directory would then make every restart after a wipe lost state. |
| The id was opened for writing, so a key directory that became read-only after a vote failed every start. | It is opened for reading. |
| Renewals went to the descriptor of a key directory that a restore had moved aside. | Each renewal opens the path. |
| A refused `recover approve` on an unmounted volume outdated the real one, and so voided the member's report. | Only a step that succeeds renews. |
| Beside an older key directory, a renewal gave its serial a second nonce. If it then failed, the current key directory took the data for lost. | An interrupted renewal is completed before the next, so no serial is used twice. |

## What stays an assumption

A snapshot of a whole machine, and the old machine after a move, hold both ids. Their disks equal those after a power cut at that moment, and peers that saw the later votes may be down or hostile.
The claim that no protocol can be safe here is too strong: one can treat every restart as lost state. But that validator needs a quorum of *other* validators, so one restart beside f silent members, or any
restart of more than f, would halt the network. No protocol has both unaided restarts and safety against such a rollback, without a counter outside the machine. So an undeclared rollback of both directories counts toward f.

## Containers

The validator reads no boot id and no process id. `available_parallelism` applies the control group's CPU limit, and signal handlers are installed before any slow step, which process 1 needs.
As process 1 of a namespace, with a read-only key mount and a data directory on tmpfs, it voted, stopped with code 0 and restarted with its votes intact. No container runtime or overlay file system was tried.

## Tests

`directory_id.rs` in `morrow-storage` cuts the power at each operation of a renewal. `startup.rs` has the late volume and the hard links on real processes.

## Encoding

`votes.log` records its creation time as the tag 255 and 16 bytes of nanoseconds. An id is a serial (8 bytes) that is at least the Unix time in milliseconds, a nonce (16, of which [eight are fixed](bugs/repeated-upgrade-voids-vote-logs.md)) and a checksum.
It is renewed before a run's first vote, then every 5 s, and at a clean stop. The key directory holds it as `directory-id-NETWORK-MEMBER`. If either copy is damaged, the vote log counts as lost.
