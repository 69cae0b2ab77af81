# Resharing over files

Release 0.5.0 replaced this design with [fresh group keys](fresh-group-keys.md).

## Problem

The key ceremony ran once. No bank could join, a departed one kept its share, and a lost key counted toward f permanently.
Receipts verify against the group key in genesis, so a change of members has to keep that key.

## Options

Only the chosen options were built. The others were rejected by argument, not by measurement.

| Decision | Chosen | Rejected |
|---|---|---|
| Key | The same key, by Desmedt and Jajodia's resharing | A fresh key breaks every deployed verifier, and a quorum of old shares could certify a false successor anyway. |
| Transport | Files, outside the validator | A ceremony inside consensus can stop the chain by failing. Changes need people's approval in any case. |
| Code | One roster: the next members, then the current members as dealers | A second protocol would repeat the complaints and the two-phase agreement. One index per member would need two quorum sizes in every tally. |
| Verifiability | Complaints | Publicly verifiable encryption removes the risk of losing the key, at the price of much new cryptography. |

The single roster has one cost. A member that is caught as a dealer is still awaited as a recipient, until the operators skip it.

## Binding decryption keys to the ceremony

A version 1 card had one X25519 key per dealer index, and a complaint published the private key. With the same card in a second
roster, that key opens the share of whichever honest dealer has the index there. Resharing makes this routine, because an absent member's card is reused
while indexes shift. `complaint_opens_a_share_of_another_ceremony_only_in_version_1` reproduces it.

- Deriving the keys from the ceremony id is circular, because the id covers the cards.
- One key per permanent member id makes a card grow with every id that could ever exist.
- The nonce of the dealing's Schnorr proof could serve as an ephemeral key with no format change. It is linearly related to the encrypted
  coefficients, and we had no proof that this is safe.
- Chosen: one G1 point per card and a separate, proven ephemeral point per dealing. A complaint publishes their Diffie-Hellman point with a Chaum-Pedersen
  proof. Without the dealer's proof, a cheater could copy an honest dealer's ephemeral point and make its victim open that dealing.
  A card's keys fell from 9,600 bytes to 48.

## Wrong guesses

- **The card's secret is enough for an absent member.** Its running validator erases the retired key file at the handover, and with it the only copy of the
  identity key. The card's secret file now holds both.
- **Signed cards need no further check.** Approvals cover the admin keys, and those sign the cards, but nothing covers the *list*. After the approvals, the channel
  could drop f honest cards, and f hostile members could then activate the change and lose the key. `step` now refuses to deal unless the operator names each absent member.
  That was not enough either, and [approvals now cover the cards](epoch-review.md).
- **One card secret per epoch.** A spare card's secret is on disk for the whole epoch, so a thief of the old share would have read the refreshed one too. A spare has its own secret.
- **Joiners can always start after a rehearsal.** From 4 to 7 members the next quorum is 5, so no block follows the handover without one. The rehearsal runs them for that block.
- **The Python client of commit 6cbc05c needs no change.** It verifies later receipts and blocks, but refuses a node list with an index that genesis lacks. With
  the four final members listed as 0 to 3, it paid in epoch 4 and followed all 235 blocks, and that commit's `morrow verify` accepted the receipt.

## Cost

One run of `morrow reconfigure rehearse --add 5 --remove 0,1,2,3,4 --no-submit` with 150 members, in the optimized development profile, under `nice` on 32 cores with a
load average of 117 to 169: 259 s of wall time and 2,140 s of CPU time, or 14 s per member. The first ceremony takes 11 to 13 s per member.

| Pass over all members | Wall time |
|---|---|
| `card` and `approve` | 2 s |
| Steps 1 and 2: deal and review | 130 s |
| Steps 3 and 4: propose and approve | 108 s |
| Steps 5 and 6: sign | 8 s |
| `finish` and `ready` | 11 s |

Checking a proposal takes 101 × 101 scalar multiplications in each group. A multi-scalar multiplication would shorten that, but it is
seconds per member in a procedure that waits for people, so it was not tried.
