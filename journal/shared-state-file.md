# Processes that share a state file

## Two paths

SQLite finds `-wal` and `-shm` by the path, and the lock file was found the same way. A container that mounts only the file has its own of each. With a hard link in that role, the third command found the file damaged.

| Option | Verdict |
|---|---|
| Refuse a file with several links | Misses a bind mount, and refuses `cp -al` backups. |
| `flock` on the inode, exclusive for a path's first user and then shared | If two processes start on the second path, one is refused, and the other then takes the shared lock. |
| **An open file description lock on a byte whose offset identifies the path** | Chosen. Each user checks that no other such byte is locked. |

Closing any descriptor of a file releases the process's POSIX locks on it, and so SQLite's. The descriptors therefore stay open until the process's last user has closed.

The lock is not enough. A killed process leaves its write-ahead log, another path writes, and the first path then applies the stale log. The header's mark for "open" had only two values.
It is now a random stamp for each first user, which the lock file lists. A log beside another stamp is deleted, which equals a restore from a backup. That also removed the write at each close.
If the kill interrupted a checkpoint, another path can still find a torn file. The checksums then refuse it.

The converse is one path to two files. A backup that was moved over a running gateway's file shared its write-ahead log, and the next command damaged both. Every later user now checks the stamp too.
`VACUUM INTO` changes the stamp. A byte copy of the open file keeps it, so only the checksums detect that.

## A suspended command

A `submit --file` that was stopped in a transaction held SQLite's only write lock. The gateway answered 504, and `/readyz` blamed the validators.

| Option (reasoned; only the last was built) | Verdict |
|---|---|
| Refuse commands beside a gateway | `reconcile` exists to repair a running gateway. |
| Commands pay through the gateway | Needs a protocol for files and for every flag of `reconcile`, and ignores a command's own node list. |
| The command writes to a private overlay | Its attempts are not durable, and the rule for files needs them. |
| The gateway writes to an overlay while it is blocked | If the suspension outlasts retention, the state file can no longer learn those payments. |
| The gateway kills the holder | It cannot signal into another container. |
| **Defer Ctrl-Z, and let a kernel timer kill a command that is stopped in a transaction** | Chosen. A kill was always safe. |

A thread postpones the timer every 100 ms, so a slow disk kills nothing. The timer exists only while a gateway has the file open. A payment beside a stopped command now took 3.6 s, and with Ctrl-Z the command survives.

Another program's transaction, a second paused gateway, or a command that was stopped before the gateway started can still hold the lock. `/readyz` and the errors now name it.
