# A successor's lookup ruled out a payment that the old key then made

A model that tested the gateway found it, in the new field `slot_end_ms`. Before the cutover, the successor's gateway gave two `not_found` answers with rising values, which the manual calls proof. The old key's transfer, which a partition had held, was then ordered.

**Cause.** Each key has its own slots. The gateway named those of its own key, which pays nothing before the cutover.

**Fix.** It names the slot of the predecessor whose cutover its record has not reached. Both gateways then give the same values. Every id of a predecessor expires by its cutover, so the successor's own values are safe after it.

Omitting the field, or answering 503, until the cutover was rejected: the Java example needs it from each gateway, and a cutover can be days away.

With several such predecessors, my first version named the one with the earliest cutover. A model that read it saw that two replaced keys can pay at the same time. No one value suits both of their slots, so the field is then absent.

**Tests.** `lookup_before_the_cutover_names_the_slot_of_the_key_that_pays` and `lookup_names_no_slot_while_two_predecessors_pay`.
