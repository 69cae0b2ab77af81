# A broken link got no relay while name lookups failed

A model that tested the peer links found it. With a failing name server and five broken links, no block became durable for 40 s.

**Cause.** Each tunnel resolved the name again, at the requester and at the relay. Only direct dials kept the last result.

**Fix.** Tunnels use an [authenticated address](relay-reaches-private-service.md). The dialer that finds it resolves each name when the member is admitted, keeps the last result, and tries every address of a name.

**Test.** `tunnel_needs_no_name_lookup`.
