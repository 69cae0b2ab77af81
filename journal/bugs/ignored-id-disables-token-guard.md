# One `--ignore-unknown-ids` turned off a token's guard for good

A model that tested keys in an HSM found it by reading, and a test with SoftHSM confirmed it.

**Cause.** The flag covers later ids too, because a key file may use `submit --id`. A token cannot, and for it an unknown id may come from a replica with other nonces, which pays each reference again.

**Fix.** For a token, the flag covers only the transfers that were read so far. A state file on which it was used earlier gets the guard back.

**Cost.** If another program signs with the same token key, each of its new transfers needs a confirmation.

**Test.** `token_stops_at_a_transfer_whose_id_it_does_not_derive` now sends two.
