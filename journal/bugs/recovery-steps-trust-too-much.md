# The steps of a recovery trusted heights, proposers and their own order

A model that had not written `morrow recover` read the code behind each sentence of its manual, and tried one fault for each on four real validators.
Earlier tests shared one genesis file and mostly used `rehearse`, which takes each step once and in order. The tests are in `generations/procedure.rs`.

| Action | Result | Cause | Fix |
|---|---|---|---|
| Three restored members catch up until the heights are equal, and the only current member then fails. | All three approved without most of the blocks, and the new generation halted after its first block. | Catch-up jumps to the tip, and `approve` checked only the kept block. | It requires every block of the retention period. |
| A generation names a fresh key, no quorum starts it, and the members repeat the recovery. | The network resumed under the stolen key and the old admin keys. | The default was the configuration of the kept block. | A key that a generation has replaced never returns. |
| The proposer edits the heights of the only current member. | Approvers read `height 0` in place of `ABANDONS`. | Reports were unsigned. | The identity key signs each. |
| The proposer names the configuration from before a change of parameters. | Members approved, and the description shows no parameters. | It equals the configuration of their shares. | That counts only if its key differs from the kept one. |
| The proposer widens the segments of a 0.4.0 log. | Members approved bounds that admit abandoned blocks. | They checked only for inclusion. | They require their own bounds. |
| One report comes from the other side of a fork, which has its own handover into the kept epoch. | Members approved the configuration of that handover. | Only its epoch was compared. | Holders of the kept block vote on it, and approvers compare it with their own. |
| `propose` is repeated after two installations. | The others could not install, and no quorum started. | The new time made a new id, and replaced the only document. | An approved proposal stays. |
| `prepare` is repeated after `install`. | It ended the member's voting in the new generation. | Nothing tied the command to one recovery. | It refuses the channel of an installed generation. |
| Validators restart with the new genesis file before `install`. | `install` succeeded, but nobody could vote, and `/readyz` named no cause. | The start discarded the nonce. | A start accepts a generation that abandons none of its blocks. |
| One backup is restored twice, with its genesis file. | A validator and an observer of the first restore refused the second as "outdated". | The vote log had only the generation's id. | It also has the time, which orders generations for readers too. |

## Options that lost

- **Exact segments without an override.** Members that have pruned different blocks compute different bounds, so no proposal might get a quorum.
- **The tightest reported segments.** One hostile report could then void the receipts of pruned blocks.
- **Approvals as signatures of reports.** The first approvers would see every report as unconfirmed, and learn to ignore that.
- **Block times to recognize a sibling generation.** A sibling may have no block, and an interrupted truncation removes the proof.

A prepared validator always reports a missing block, so only `approve` shows that a gap has closed.
