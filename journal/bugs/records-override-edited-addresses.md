# Member records overrode edited peer addresses

A model that tested the operator's manual found it. All members moved to other addresses and edited `peer.addresses`. Every validator still dialed the addresses in the records, and a new record needs a running quorum.

**Fix.** The dialer alternates between the recorded and the configured address. Identity keys authenticate both.

**Cost.** If one of the two is dead, a reconnection can take 250 ms longer.

**Test.** `configured_address_is_dialed_beside_an_outdated_record`.
