# `reconfigure recover` chose a retired share

A model that tested the operator's procedures found it. All disks were lost soon after a resharing, and two of four members restored the key backup from after `finish`.
Their `recover` said that no handover was needed, the others waited for a third vote, and the network stayed halted.

**Cause.** The command took the oldest share, and assumed that a later one was pending.

**Fix.** With several shares it lists them, and needs `--share`. A waiting member prints the label of its own.

| Option | Why not |
|---|---|
| The newest share | It can belong to a change that was cancelled. |
| A vote with every share | Two handovers could be certified. |
| The share for which f + 1 members have voted | At most f members may have a renewed backup. |

**Cost.** A member with a pending share needs the flag too. Nothing on the disks stops a quorum with such backups from [resuming under the retired shares](old-key-backups-resume-retired-shares.md), because that state equals one in which the change never activated.

**Test.** `backups_from_before_a_resharing_resume_through_a_new_handover`.
