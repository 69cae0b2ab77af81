# A readable block stayed missing below a damaged one

A model suspected it from the code, and another proved it with a storage test. A block that a read error had marked did not return while its successor was damaged, even if it was the last copy.

**Cause.** A block returns only if it links to its successor, which had to be intact.

**Fix.** The check follows the headers down the gap, past blocks whose transfers are damaged. It still stops at a damaged header, because nothing then shows that the lower blocks are of this branch.

**Cost.** Each check reads up to four damaged blocks of a gap, instead of one, and stops there.

**Test.** `read_errors::readable_block_returns_although_its_successor_stays_damaged`.
The expected failure `known_issue_readable_block_returns_below_a_damaged_header` shows the open case.
