# A PIN file with a byte order mark cost a login attempt

A model that tested keys in an HSM found it by reading, and a test with SoftHSM confirmed it.

**Cause.** Only line ends were removed, so each command sent a wrong PIN, which can lock a token.

**Fix.** The mark is removed too.

**Test.** `pin_file_can_have_a_byte_order_mark`.
