# A dealer could cheat skipped members, and the group key was lost

A model's review of changes of members found it, and the documents of release 0.3.0 admitted it.
With seven members, one dealer gave a skipped member an invalid share, and two hostile members signed and then left. Four honest shares remained, and signing takes five.

## Cause

Only its recipient could check an encrypted share, and the threshold is n - f, so every honest share is needed once f members leave.

No rule on those dealings helps. A hostile, silent member with valid shares looks like an honest, late one to which a dealer has encrypted noise. The others must finish in the
first case, and so they do in the second. The honest members then know n - f - 1 points of a polynomial with n - f coefficients.

## Fix

Each dealing now also holds a [verifiable encryption](../../crates/morrow-dkg/src/lib.rs) of every share. Before a member signs a transcript without somebody's approval, it verifies that
member's ciphertext in each dealing. If one is invalid, it publishes an accusation, which has the effect of the absent member's complaint.

| Option | Result |
|---|---|
| Never skip | It is the default. As the only choice, it lets one member block every change. |
| Keep the old shares until each skipped member has confirmed | One silent member then suspends all erasure. |
| Repair from f + 1 helpers, as with a bivariate sharing | One member beyond f could then compute every share. Today that takes a quorum. |
| Chunked ElGamal with a proof of chunking, after Groth | It reuses its randomness for all recipients, so each card would need a proof of possession, and spare cards would stop working. Its range proof is approximate, so a hostile dealer can make decryption a long search. |
| Let dealers prove on demand | A dealer does not store its polynomial, and one that leaves need not return. |
| **Cut and choose over hashed Diffie-Hellman masks** | Chosen. It is the largest, but needs no range proof and no new card, and one recipient can be verified alone. |

Only the last was built. The HPKE ciphertext stays, because a complaint about it is cheap to check.

These details came from attacking the design:

- The dealer's proof of knowledge covers the new ciphertexts. Otherwise a thief of its identity key could sign a damaged copy, and the reveals would disclose the dealer's share.
- An honest dealing of release 0.3.0 has no such ciphertexts, so their absence exposes nothing. Members refuse to skip beside it, and the coordinator leaves it out if a quorum of others exists.
- A member whose HPKE share is invalid does not complain if the other one decrypts. A complaint would make it wait for reveals that it does not need.
- A signer relays the accusation with the reveals, which do not count without it.

I missed three more: [a zero secret](zero-repetitions-lose-key.md), [a retracted reveal](false-claim-retracts-reveal.md) and [a flood](author-limit-hides-decided-dealing.md).

## A second cause

I expected that to be all. The seeded test then ran with one honest member skipped beside f hostile ones, and still lost the key. A change could present a card that had served
an abandoned change, whose secret is erased with that change. Its owner refuses such a change, but a skipped owner is not asked.

Each member now records the cards of every change that it approves or steps in. `step` refuses a card of a change in which it has stepped, or of one for an earlier epoch. That made the test pass.

## Cost and limits

[The guide](../../docs/operate/ceremony.md#cost) has the time and the sizes. Earlier releases cannot read the new dealings. The construction has had no external audit.

## Members without a card

A member that has sent no unused card gets no share. At first every member could accept that with `step --absent`, and k such members left a tolerance of f - k: none, with 49 of 150.

Now `propose` refuses such a change, and no member deals for it. The error says to remove those members in the same change. That is always possible, because at most f are absent, and it leaves 33 of 101 tolerated.
The price is that each returns as a joiner, with a new member id.

| Rejected | Why |
|---|---|
| A lower threshold | With one of 3f + 1 members absent, the 2f honest holders need a threshold of at most 2f, and quorums among 3f holders must exceed 2f to share an honest member. |
| Encrypt to the identity key | It outlives the epoch, so it would undo the erasure of that share. It is also in another group than the verifiable encryption. |
| Encrypt to the current share | The absent member would have to keep its retired share, and a thief of that share would get the new one. |

Two overrides remain. Four members cannot remove one, so a refusal would let one member block every resharing that has no joiner.
And a spare card that follows a change of parameters is only suspected, so operators can confirm that no cancelled resharing had it. A member with a record of such a resharing still refuses to deal.

## Tests

`every_honest_member_gets_its_share_although_hostile_and_skipped_ones_exceed_f` has the assertion that was expected to fail before. Also
`skipping_an_honest_member_beside_f_hostile_ones_loses_no_key`, `skipped_member_that_a_dealer_cheated_finishes_without_help`, `spare_card_of_a_cancelled_change_counts_as_absent`,
`ceremony_of_release_0_3_continues_and_skips_nobody`, and the module `verifiable_encryption`.
`member_without_a_usable_card_must_be_removed` and `nobody_deals_for_a_member_without_a_card_that_can_be_removed` cover the refusal.
Two tests of the overrides were expected to fail. [Recorded next cards](../fresh-group-keys.md) then replaced both overrides, and those tests became
`honest_members_keep_a_quorum_of_shares_although_one_is_absent` and `absent_member_gets_its_share_after_a_cancellation`.

The protocol's unit tests hide 2 of 3 repetitions, because they create thousands of dealings. The tests of the command line and one unit test use the real 32 of 224.
