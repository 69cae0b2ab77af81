# A validator with an expired issuer was ready

Found by a model that tested the fixes of certificates on real processes.
A reload installed a chain whose intermediate had expired. No client could connect, but `/readyz` and `/safez` succeeded. Release 0.3.0 failed both.

## Cause

The fix of [the expired cross certificate](expired-cross-certificate.md) checks only the server's own certificate.

## Fix

A reload refuses any new certificate that is outside its validity period.

For an issuer that expires in place, no rule over the file is right: a chain with a needed intermediate looks like one with an unneeded cross-signature. The handshakes differ, though.
Release 0.4.0 was unready once a client has ended a handshake after its ClientHello, unless a client has completed a full handshake with as many invalid certificates in the chain.
We first counted only the alert `certificate_expired`, but a model that tested the fix found that a refusal by grpcio does not arrive as one.
Validators, observers and gateways share this. Starting as unready would not do, because a load balancer would then send no client that could prove the chain.

## Cost

A refusal is not authenticated. Between the expiry of an unneeded certificate and the next handshake of a client, anyone who reaches the port can end readiness, which 0.3.0 did by itself.
`--check` only warns.

No rule in the server can close this. In TLS 1.3 a client judges the chain before it authenticates, so an outsider can send the same bytes as a client that needs the expired certificate,
and the server must answer both cases alike. Ignoring self-signed certificates would pass the test, but not help a cross-signature. Letting a refusal lapse, or counting only known addresses,
would make an unusable server ready again. The operator ends the exposure by removing the certificate, of which the log warns 14 days ahead.

## Second fix

No handshake changes readiness any more, because an outsider could take a working server out of its load balancer. The refusal is logged instead, beside the alert on expiry.
The price is that a server whose needed issuer expires in place stays ready, after 14 days of alerts.

## Third fix

A model showed that price on real processes again. A validator does know what its clients trust if its member's record names authorities. It is now unready when every path from its chain to those has an expired issuer. That needs no handshake, so no outsider can cause it.

**It stays open for a validator without such a record, an observer and a gateway.** Treating the expired direct issuer as needed was rejected: an unneeded cross-signature of a root that has issued the server's certificate looks the same.

## Tests

`expired_issuer_ends_readiness_if_the_own_record_names_only_its_root`, `reload_refuses_a_new_expired_issuer`, `refusal_of_an_expired_issuer_is_logged` and `anonymous_client_cannot_end_readiness_after_an_unneeded_certificate_expires`. The expected failure `known_issue_expired_issuer_ends_readiness_without_an_own_record` shows the open case for a validator.

## Why the rest needs another input

`check_expired_issuer` runs one server with one chain for two clients. One trusts the root and refuses it, and the other trusts the issuer and connects. A server that has only clients of the first kind must be unready, and one with only the second must be ready.
Until a client connects, both have the same files, and an outsider can send the bytes of a refusal to either. So no rule over those inputs is right for both. **Left to try:** a setting that names the clients' anchors, for a gateway and an observer, which `check_issuers` could use as it uses a record.
