# A member that missed the replacement of all its peers' identities never returned

A model that ran random sequences of changes found it. A validator trusts only the identities of the configurations that it knows, so it refused every peer, and no handover could reach it. It stayed in the old epoch, and kept its retired share.

An unknown identity at a peer's address now counts as a refusal. A validator that is cut off from a quorum then uses the connection that tells a removed member of its removal. It accepts any listener's key there, because the handover verifies by itself.
The listener sends a current member its latest handover, at most every 5 s. A listener with 0.5.0 answers only removed members, and the peer protocol is unchanged.

Admitting the unknown identity to an ordinary link was rejected, because messages are addressed by member id, and anyone at that address would get blocks.

Test: `member_returns_after_every_peer_has_replaced_its_identity`.
