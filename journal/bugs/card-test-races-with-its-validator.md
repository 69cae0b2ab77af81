# A test proposed a change before the validator had replaced its card

`validator_replaces_a_card_whose_secret_it_has_lost` failed once in CI. The log shows that its last proposal came 0.7 s after the validator's start, with the old card, which `approve` rightly refused.

**Cause.** The test waited for `/safez`, which says nothing about cards.

**Fix.** It waits until another validator holds the new card, and then proposes once. My first version repeated the proposal, and a model that reviewed it saw that each repeat was another request.
