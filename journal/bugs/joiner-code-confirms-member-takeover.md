# A joiner's code approved the replacement of another member's keys

A model that played a hostile proposer found it. A card without a member id matched any member of a change. With an edited `change.json`, the joiner's honest code made `approve` give it an existing member's keys and share.

`approve` now refuses a change unless each card names the id and the name of the member that gets it, or no id for a new member.
The check is not part of a proposal's validity, because validators with 0.5.0 would hold such a proposal and their summaries would differ for good. No honest admin approves it, which suffices.

Test: `code_of_a_joiner_does_not_confirm_the_keys_of_a_member`.
