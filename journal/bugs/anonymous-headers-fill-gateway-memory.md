# Strangers took 2.3 GiB of a gateway's memory

A model that tested the limits found it. Each of 16,000 connections without a token sent headers that expanded to about 150 KiB.

**Fix.** At most 4,096 connections lack the hub's token, and a new one replaces the oldest. A limit of 1,024, as at a validator, would close a hub's own connections in a burst of TLS handshakes. A lower limit on headers would refuse requests that work today.

**Test.** `oldest_anonymous_connection_closes_at_their_own_limit`.
