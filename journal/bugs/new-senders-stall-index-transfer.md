# New senders stalled the transfer of the sender index

A model that tested storage found it. After a growth from four members to seven, while 20 new keys paid each second, each joiner stopped at a tenth of the index.

**Cause.** A peer that has merged a sender's later transfer into a tombstone lists that sender for every earlier range, and another peer does not. With fewer than 2f + 1 answers,
`combine_pages` could not tell that from a lie, and waited.

**Fix.** The receiver has indexed the later blocks itself. If they hold that sender, it takes the (f + 1)-th lowest height, which is at least an honest one.
Taking that height for every sender would let one liar add senders without end.

**Cost.** With that few answers, a liar can raise the height of such a sender, as the next merge would.

**Test.** `two_pages_may_differ_only_in_a_sender_with_a_later_transfer`.
