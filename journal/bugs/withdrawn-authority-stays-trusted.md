# A client kept using an address and an authority that their member had withdrawn

A model that tested a gateway found it. A channel read the record only at its creation, and even reconnected with the old values. The holder of a stolen API key went on getting that member's requests.

A channel's socket now fails, and no new one opens, once the record names another URL or lacks one of the channel's authorities. Its user then opens a channel from the current record, as after any failure. A record without an API withdraws the address too.
Closing at every new record was rejected, because a renewal first only adds an authority.

Test: the last step of `connector_trusts_only_the_authority_in_the_latest_record`.
