# A member's record aimed all dialers at another validator

A model that tested the peer links found it by reading. If a record named another validator's address, every honest validator made four TLS handshakes a second with that one. 49 such records cause 29,000 a second, from honest addresses.

**Fix.** An address at which TLS has authenticated another member is dialed again after 1 s, doubling up to 64 s. Other failures keep their pace, so a restarted peer is reached as soon as before.

**Cost.** If such an address later leads to the right member, the link can wait for up to 64 s, unless that member dials, as it does by default.

**Test.** `address_of_another_validator_is_dialed_ever_less_often`.
