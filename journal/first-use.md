# A state file from before its first use

## The problem

A state file learned its network on first use. A backup from before that had the same bytes as a new key's file, so on a successor
network it paid every reference again, with no flag. The guide's `keygen` and `submit` must still work without a flag, and so must two
gateways that start from copies of a new file.

No log can help, because the successor's log is empty in both cases. Whatever tells them apart must be outside the backup.

## Options (reasoned; only the last was built)

| Option | Verdict |
|---|---|
| `keygen` takes the genesis, or each first use needs a flag | Sound, but it breaks the first commands of every user and script |
| The same for networks from a key ceremony only | `dkg rehearse` makes such networks too |
| A genesis names its predecessor | Depends on the founders' remembering it, and every new key on the successor would need a flag |
| Refuse a file that is older than the network's first block | That block may be pruned, and the two networks may overlap in time |
| Write the network into the key file | A backup of both files defeats it, and key files are often read-only |
| Accept only the very file that `keygen` wrote | Refuses the second gateway's copy, and a restore on the same network |
| A list of used keys in the user's home directory | Hidden state, and a service user has no home |
| **A marker file that the state file names by its absolute path** | Copies on one machine share it. Anywhere else the file is refused until the user confirms |

A marker that names a network is true in any copy. An empty one counts only with its original inode and change time, which excludes file
backups, in the same boot, which excludes disk images, and for one day. I first measured that day by the uptime, so that no clock
would matter. But a snapshot of a running machine restores the uptime, and that snapshot is the only reason for the limit.

What remains cannot be detected by any program that allows a first use without a flag: a live snapshot between `keygen` and the first use,
rolled back and used on another network within that day. The cost of the design is one `--adopt-state` for a key that is first used on another
machine or another day, and for every unused key of 0.2.0.

## The cursor of a converted file

A converted file of 0.2.0 used its old cursor for blocks that were already pruned. That cursor proves nothing: `--skip-unread` and a fast clock at
`keygen` both moved it past payments, and the file does not record either. It is now ignored, so such a key needs its archives or `--skip-pruned`.
For the same reason, a converted file that has used several networks needs `--switch-network`.

## A refusal that an outage lifted

While moving this code I found that a refusal lived only in the follower's latest failure. The next failure, such as an unreachable
validator, replaced it, and a running gateway would then pay. The refusal now stays until a page commits without it, and the transaction
that records an attempt checks it again.
