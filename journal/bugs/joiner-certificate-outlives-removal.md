# A removed member kept the certificate with which it had joined

A model that followed the guide found it. A sponsor listed the joiner's certificate as one of its own clients, and nothing tied it to the joiner. After the joiner's removal, it still read every block.

Such a certificate now also has `OU=morrow-joiner-ID`, with the next free member id. Validators refuse it, and close its connections, once any member with that id or a higher one has left. `member publish` refuses an id above the next free one.
No validator can recognize a certificate without that attribute, so the approval of a removal lists the unmarked certificates of the approver's record.

| Option | Why not |
|---|---|
| Name the certificate in the joiner's card | The joiner needs access before it can write a card, and the card's format would change. |
| Name the joiner's exact id | A rival change can take that id, and the certificate would then follow the wrong member. |
| End the access at the next handover | The joiner still waits for its epoch with that certificate, and any other change would cut it off. |

The joiner does know whose certificate it uses. So its `reconfigure card` now refuses one that names a current member and lacks the attribute, and nobody joins with it by mistake. `joiner_writes_no_card_with_a_certificate_that_outlives_its_removal` tests that.

## What stays open, and why

A certificate that a sponsor gave away before release 0.5.1, or that the joiner did not use for its card, keeps its access until the sponsor drops it. Compare two executions in which member 1 lists the same unmarked certificate, and member 4 is removed:

1. Member 1's own ledger has the private key, and must keep its access.
2. Member 4 has it, and must lose it.

The records, the blocks and the TLS handshakes are byte for byte the same, so a validator answers both alike. Only the sponsor knows, and the approval of a removal asks it.
Ending every record's access at each removal would refuse both, and stop all banks' payments at each ordinary change. No other fix is left to try.

Test: `sponsored_certificate_ends_with_the_removal_of_its_joiner`. The expected failure `known_issue_unmarked_sponsored_certificate_ends_with_the_removal_of_its_joiner` shows what stays open.
