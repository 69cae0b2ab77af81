# One failure of the key service blocked a change of identity

A model that tested sealing found it. A validator searched its cards for its next identity key once, and a failed unseal counted as "no such key". It then stored its share, but could never sign its readiness, until a restart.

The key now also comes from the card that the ceremony has loaded, and each attempt to sign the readiness searches again while it is missing.

Test: `change_of_identity_completes_after_a_failure_of_the_key_service`.
