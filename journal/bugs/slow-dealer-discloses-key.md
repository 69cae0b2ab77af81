# A slow clock or a forged card could make a member deal

A model's review of changes of members found it, and the documents of release 0.3.0 admitted it.
A dealer whose clock was t seconds slow could deal for a cancelled change for t seconds longer. And whoever replaces a joiner's card receives that joiner's share.

## Cause

`step` took a block as new by comparing its time with the local clock. A hostile peer can deliver old blocks late to a validator that has missed the cancellation.
A joiner has no earlier key by which members could recognize its card.

## Fix

The validator already queries its peers for their height, dates each answer by its own query on the monotonic clock, and ignores answers of other epochs. `/status.json` now has the age of the latest query
that a quorum has answered. `step` deals only once that query is younger than the step. If a cancellation has a durable block, a quorum has left the epoch, and one of its honest members is in any
quorum that answers. The test of the stored block stays, because the HTTP port is not authenticated.

[An earlier review](../change-review.md#a-missed-cancellation) had rejected asking a quorum, because it needs API credentials at n - f members. The peer connections need none.

## Cost and limits

The first `step` waits for the next query, which comes every five heartbeats, and must reach `http.listen`. A step that is concurrent with the cancellation can still deal.

## The forged card

A forger runs the same commands as the joiner, with the same name and address, so no test on the members' machines can separate the two cards. The missing input must come from outside the channel.
The guide asked for that, but `approve --digest` worked without it, and a flag for the joiner's key could have been copied from the change's description.

`card` now prints a confirmation code, which is 128 bits of a hash of its two public keys, its member id and its name, and which no other command or file shows. `approve` refuses without the code of each card that its member's current admin key has not signed.
That also covers a member that replaces both its keys. A signature by its previous identity key would have spared that member the code, but a leak of that key is the usual reason to replace it.

It adds one flag to the procedure of release 0.3.0. The code is no secret, and a forger knows its own, so it does not help operators who take it from the forger.

## Tests

`member_does_not_deal_on_new_blocks_without_new_answers_of_a_quorum` and `substitute_for_the_card_of_a_joiner_is_not_approved`.
