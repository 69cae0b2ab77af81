# A page without a header made a lookup name an earlier slot

A model that tested the gateway found it, with one hostile validator. Early in a slot, that sent a true page without its header. The cursor's height advanced and its time did not, so `not_found` had the previous slot's end. The next lookup had a higher value, which the manual calls proof, and a pending transfer was ordered afterwards.

**Cause.** The wait for the end of the log proved only the cursor's height. The waits of a file for other copies and for unstored attempts read the same time.

**Fix.** That wait also needs the time of a block at or above the quorum's height. Refusing pages without a header was not tried, because an honest node sends one when the last block of the page is pruned.

**Cost.** After such a page, a lookup waits for the next block.

**Test.** `pages_without_headers_give_no_lookup_the_end_of_an_earlier_slot`. Two earlier versions passed without the fix, because their relays lied about the status or did not prove the members, so no quorum answered.
