# The next admin key signed a thief's certificate

A model that tested the replacement of leaked keys found it. `member publish --next-admin-key` began from the record of the key that it replaced, so it signed whatever the thief had added.

The first record of a next key now takes nothing from the current one. Its default address is that of the member's card, which the next key has signed.
If the current record has a field that the command omits, it names the flag and signs nothing, because silently dropping a bank's clients would stop its payments. `--api-url=` and a bare `--client` state that there are none.

Inheriting only when the identity key stays was rejected: a separate admin key can leak too.

Cost: the command needs its flags again.

Test: `next_record_inherits_nothing_and_never_silently_reverts_the_current_one`.
