# A removed member kept the certificate with which it had joined

A model that followed the guide found it. A sponsor listed the joiner's certificate as one of its own clients, and nothing tied it to the joiner. After the joiner's removal, it still read every block.

Such a certificate now also has `OU=morrow-joiner-ID`, with the next free member id. Validators refuse it, and close its connections, once any member with that id or a higher one has left. `member publish` refuses an id above the next free one.
No validator can recognize a certificate without that attribute, so the approval of a removal lists the unmarked certificates of the approver's record.

| Option | Why not |
|---|---|
| Name the certificate in the joiner's card | The joiner needs access before it can write a card, and the card's format would change. |
| Name the joiner's exact id | A rival change can take that id, and the certificate would then follow the wrong member. |
| End the access at the next handover | The joiner still waits for its epoch with that certificate, and any other change would cut it off. |

Open: a sponsored certificate without that attribute keeps its access after the joiner's removal, until the sponsor drops it.

Test: `sponsored_certificate_ends_with_the_removal_of_its_joiner`. The expected failure `known_issue_unmarked_sponsored_certificate_ends_with_the_removal_of_its_joiner` shows what stays open.
