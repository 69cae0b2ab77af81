# A member that missed the replacement of its identity key could not be dialed

A model that fixed the members' keys found it by reading. A member replaces its identity key, is down at the handover, and cannot dial any peer. It then stays disconnected.

## Cause

A listener presented the identity of its own epoch, which its peers no longer list. Only a dialer tried its other keys.

## Fix

The dialer names the key that it expects in an ALPN entry, and the listener presents that key if it has it.

Alternating between keys after each failed handshake needs no hint. But a listener sees such a failure before the dialer is authenticated, so anybody could make it present the wrong key.

## Cost

One entry of 48 bytes in the ClientHello, which is not encrypted and shows a public key.

## Test

`member_that_cannot_dial_connects_after_missing_the_replacement_of_its_identity`.
