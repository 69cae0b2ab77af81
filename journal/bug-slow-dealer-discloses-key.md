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

[An earlier review](change-review.md#a-missed-cancellation) had rejected asking a quorum, because it needs API credentials at n - f members. The peer connections need none.

## Cost and limits

The first `step` waits for the next query, which comes every five heartbeats, and must reach `http.listen`. A step that is concurrent with the cancellation can still deal.

**The forged card stays open.** A forger runs the same commands as the joiner, with the same name and address, so the two cards have the same distribution, and no test on the members' machines can separate them.
The missing input must come from outside the channel. `approve --digest` is that input, because the digest covers the keys. A second flag for the joiner's key could be copied from the same description.

## Tests

`member_does_not_deal_on_new_blocks_without_new_answers_of_a_quorum`. `known_issue_nobody_deals_to_a_substitute_for_the_card_of_a_joiner` is expected to fail.
