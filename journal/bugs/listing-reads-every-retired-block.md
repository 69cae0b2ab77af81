# A listing read every header between two retired payments

A model that attacked the [check of retired headers](retired-shares-forge-old-receipts.md) found it. To list 3 payments that were 280 blocks apart, validators read 13 to 26 MB of their archives, against 2 to 3 MB before that check.

**Cause.** A listing confirmed the last needed header within 1,024 blocks, and then the hash chain down from it, however few headers it needed in between.

**Fix.** It follows the chain only over headers that are at most 16 blocks apart, and asks f + 1 members for each other one. The Python client has no listing.

**Cost.** A sparse listing of a retired key takes one round of requests for each block with a transfer.

**Test.** `listing_of_few_transfers_reads_no_headers_between_them`.
