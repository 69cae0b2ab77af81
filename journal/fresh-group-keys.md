# A fresh group key at each change of members

## Problem

Up to release 0.4.0, a change gave the next members new shares of the key in genesis. Every such sharing yielded that one key, even if its change was cancelled.
So a quorum of any old backups could sign for ever, a refresh could not repair a theft, and the loss of f + 1 shares ended the network.

A dealing was therefore irreversible, and a card's secret was a permanent liability. Guarding both took a bound state for each card, records of use, records of other members' cards,
a live check of the current epoch before each dealing, and three override flags. Four of the README's known issues remained.

[The first design](resharing.md) had rejected a fresh key, because it breaks deployed verifiers and because old shares could certify a false successor. The first cost is real.
The second holds only for a verifier that has not seen the true successor, whereas with one key it held for every verifier.

## Design

The next members run the ceremony of genesis. The old key certifies the handover, whose header names the new key, and a block's height selects the only key that can certify it.

Only the chosen options were built. The others were rejected by argument.

| Decision | Chosen | Rejected |
|---|---|---|
| Proof of a key | A link of 348 bytes: header, certificate, digest of the other fields, and key. Each handover carries the latest 256. | Walking every handover needs no new format, but one handover that all validators have lost would strand every older verifier. Links inside the configuration would be certified, but a package could then be checked only with its parent's handover. |
| Length of that list | The oldest links drop out. | A limit on the number of keys would end refreshes. An unbounded list would pass the 1 MiB limit of a peer message at about 3,000 links. |
| An absent member | A card names a second key, which the configuration records. | Reusing the member's last card is simpler, but one absence would keep its retired share computable. With two keys that takes two absences in a row, of at most f members. |
| Waiting for it | The ceremony neither waits for it nor lets it coordinate, and verifies its ciphertexts. | Treating it as late costs two rounds of `--skip-late` for a fact that the approvals already cover. |
| Erasing a card | The configuration does not name it, and it is older than the group key. Both follow from its file name. | Any state that records a card's use, because a restore undoes it. |
| The ceremony's last message | A signature in a domain of its own | Keeping the domain of `seed(0)` would leave a value that looks like a seed before the handover. |
| Blocks of a later epoch | Dropped until its handover arrives | Verifying them without blame would let any peer avoid blame by naming a later view. |
| Changes without a fresh key | They keep the formats of 0.4.0 until the first fresh key. | A new format for all changes would stop 0.4.1 from switching to this release. |

## What I missed at first

- **A wipe forgets every handover.** The validator then trusts the key of genesis at all heights, so one hostile peer with the retired shares can fork it.
  The key directory now keeps the verified keys. The weakening `forgotten-keys` shows the fork.
- **A handover's header did not have to name its epoch.** A table bounds the view that a retired key may sign, but the epoch came from the configuration. Both must now agree.
- **The refusal to deal was also a defense against forged cards.** A member did not deal for a card in its name that it had not written, which left forgers without a quorum of dealers.
  Old members no longer deal, so `approve --config` now refuses such a card, where it only warned.
- **Operators destroy the wrapping keys `card-*` after `finish`,** as the guide of 0.4.0 told them to. My first next card had such a label, so that habit would have left an absent member without a share. It now has its own prefix.
- **One check of downloaded headers still used the epoch's key.** The simulator reported honest peers as blamed in its first run with fresh keys.

## Cost

Offline verifiers need an updated genesis file, and released verifiers refuse receipts above the first fresh key. Retired shares still forge receipts of their own heights.
Closing that needs a certified accumulator of headers and a longer receipt, which was not built. The first fresh key needs every next member's card, because genesis records none.

The ceremony costs what the resharing did. These are alternating runs of `morrow reconfigure rehearse --add 1 --remove 0 --no-submit` with 19 members, on four cores of a heavily loaded machine.
The new binary had the optimized development profile. The cost at 150 members was not measured again.

| | User CPU time of all members, s | Channel, kB |
|---|---|---|
| Resharing, release 0.4.0 | 24.8, 25.7, 26.6 | 704 to 708 |
| Fresh key | 22.4, 26.2, 26.2 | 722 |

## Checks

`morrow sim sweep --scenario reconfigure --seeds 600` had no violation with 4 or with 7 validators, whose hostile members also hold every retired key.

My first test of forged handovers still passed without the comparison of the two epochs. Its retired key had only one epoch, whose configuration the table pins.
The forgery needs a second epoch of the same key, so the test now has one.
