# Old key backups resume a network under retired shares

This bug is open, and no validator can prevent it. A model suspected it from the code, and another reproduced it on real processes.

**How it showed.** A resharing activated, and every data directory was lost. The members restored key backups from between `finish` and `submit`, and started with `--accept-lost-votes`. Blocks resumed in epoch 0.

**Why no rule helps.** Take two histories with the same backups. In one, every disk fails before `submit`. In the other, they fail after the handover. A quorum has the same files in both, and the other f members may stay down.
The network must resume in the first history, so it does in the second. If more than f members have only the new shares, the old ones make no quorum, and the network waits for `reconfigure recover`.

| Option | Why not |
|---|---|
| Resume under the newest share | Its change may be pending, or cancelled. |
| Refuse `--accept-lost-votes` beside a later share | It halts the first history until an operator overrides it, and a backup from before `finish` has no later share. |
| Keep the certified handover in the key directory | Only a backup from after the handover has it, and that one has no retired share. |

**Cost.** The recovery abandons the change with its blocks. Removed members are members again, and members that kept only the new share count toward f.
The operators know which history is theirs, so the [procedure](../../docs/operate/recovery.md) now has them run `reconfigure recover` first. Afterwards, the same change can be submitted again.

**Tests.** `known_issue_key_backups_from_before_a_handover_resume_no_retired_shares` is expected to fail. `change_that_a_recovery_has_abandoned_activates_again` checks the remedy.
