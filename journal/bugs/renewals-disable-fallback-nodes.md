# Other banks' renewals disabled a gateway's fallback validators

A model that followed the manual found it. Records replaced the listed entries while a gateway ran, so nobody saw that the listed authorities had expired. After a restart while its own validator was down, the gateway reached nobody.

The gateway and the observer now save the verified addresses and authorities, and start from them too. A saved address only says whom to ask, and every answer is verified as before. A missing or damaged file counts as empty.
Commands without a directory of their own warn when a listed entry differs from its record. Writing beside the node list was rejected, because services have that directory read-only.

Test: `gateway_starts_from_saved_addresses_while_its_only_listed_validator_is_down`.
