# A joiner was whole without blocks that a member retained

**Found by** a model that checked recorded histories against the promises of release 0.3.0.

**Symptom.** A joiner replaced a member while the one with the full history was down. It called the old blocks pruned by every peer, and fetched nothing when that member returned.

**Cause.** The count of refusals survived the handover. It included the departed member, and was compared with the new number of peers.

**Fix.** `Log::enter_epoch` clears all refusals. That costs one more round of requests.

**Test.** Core `refusals_of_the_previous_members_do_not_count`.
