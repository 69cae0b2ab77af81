# Review of resharing and the epoch boundary

A model that wrote none of this code reviewed it once, briefly. This is not an audit. The assumed attacker has f members and the file
channel, and validators lose power or disks. Resharing, the commands, the key files and the epoch manager were read nearly in full.
The Rust client and evidence were read in part. Storage, the lanes, the follower and the Python client were not reviewed.

## Faults that were fixed

**A dealer's identity key was enough to learn its current share.** A dealing's proof covered its commitments, but not its ciphertexts.
A thief of the identity key could sign a copy with every ciphertext damaged. Each member then complained and published its shared point.
The copy had the original's ephemeral key, so those points opened the original. Identity keys survive a refresh, so old backups, from any
mixture of epochs, led to current shares. With 4 members, `dealing_copied_with_a_stolen_identity_key_discloses_no_share` opened 4 of the dealing's
shares, where 3 suffice. It now opens none: in a resharing the proof covers the ciphertexts and the ephemeral key, so the copy is malformed and
nobody complains. Refusing to review an equivocating dealer would not work, because the channel can hide the original.
The first ceremony keeps its proof, because there the identity key is as new as the polynomial.

**Approvals did not cover the cards.** After the approvals, the channel could replace a member's card with its spare. That counted as fresh,
although its secret had been stored beside the old share, so a refresh would not have excluded a thief of the key files. A hostile member could
also show two cards to different members, who would then hold different rosters for one change and never finish it. The approved digest now covers the
cards, and the description names each spare (`approvals_are_invalid_for_any_other_list_of_cards`, `unapproved_altered_and_superseded_changes_are_refused`).
The cards' digest is in the package. In the change it would have altered every handover that clients parse, for a value that they never use.

**Erasure was not atomic.** A power cut during the deletion of a sharing's directory could leave the key without `configuration.json`, and then nothing
ever erased it. In the other order, the validator refused to start. The directory is now renamed first, and a start finishes the deletion.
This was found by reading. `restart_finishes_an_interrupted_erasure` starts from both partial states, and cuts no power.

**A losing joiner could speak as the winning one.** Rival packages give their joiners the same member id. Messages that arrived before the handover
were replayed under that id, whichever identity had sent them. They are now dropped if the packages disagree on the identity. This was found by reading and was not reproduced.

## Attacks that failed, by argument

| Attack | Obstacle |
|---|---|
| Copy or offset an honest dealer's ephemeral point | Its proof of knowledge names the ceremony and the dealer. |
| Copy an honest member's card point | Keys include the recipient's index, and a complaint needs the card's secret. |
| Replay an approval as readiness, or in another epoch or network | The domains differ, and the change names its parent and its network. |
| Bring a handover forward | It takes f + 1 reports, and so an honest clock. |
| Cause an early erasure by claiming a height | The height rises only with a certificate. |
| Forge a handover from an ordinary block | Proposals and configurations have different hash domains. |
| Present an honest vote as evidence in another epoch | Identity signatures cover the epoch. |
| Keep a peer connection through an old key file that cannot be erased | Only the configurations of later epochs admit peers. |

For forks, repeated transfers and uncertified blocks, the code of the boundary's rules 3, 4 and 7 agreed with [the description](../docs/internals/epochs.md#the-boundary). No new scenario was written for them.

## Risks that this review left

Several were worse than stated here. [Key custody](key-custody.md) and [key erasure](key-erasure.md) close all but the fifth.

- No validator erases `cards/`. A member that never runs `finish` keeps a secret that yields that sharing's share. A spare card's secret also holds a copy of the identity key.
- A `finish` that is interrupted and never repeated can leave a key file without `configuration.json`, which is not erased.
- `card` reuses its secrets within an epoch, even with `--new-identity`. After a leak the operator must delete them first, as the guide now says.
- A joiner that has voted, is restored from a backup made before `finish`, and repeats `finish`, gets an empty vote log and does not start as lost.
- After `finish`, the identities of an approved change can connect until another change activates, even if this one is never submitted. Its joiners can
  download the blocks of earlier epochs.
- API credentials are not tied to membership. The guide now says to withdraw them.

## The operator's guide

The member replacement and the parameter change were run on real processes with the guide's commands. Each member had its own working directory
and its own copy of the channel, and only public files were copied between them. `morrow init` on other ports replaced `morrow devnet`.
Both changes activated without a correction, and no key file of epoch 0 remained. The sealing example ran only in `guide_works_as_written`.
