# Each retry of a card stored another secret

**Found by** a model that read release 0.5.0.

**Symptom.** While the second secret could not be sealed, every 5 s added a file and a wrapping key.

**Cause.** Each attempt drew new secrets.

**Fix.** They are kept until the card is published.

**Test.** `retries_of_a_card_store_no_further_secrets`.
