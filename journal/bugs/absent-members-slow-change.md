# Absent members slow a change of keys (a cost, and no broken promise)

A model that read the journal of release 0.5.0 listed it. With 150 members, absent ones cost a change timeouts of 83 and 42 s, by reading. Verifying the encrypted shares of 49 skipped members took each signer 446 s in one run.

The current epoch orders payments meanwhile, and no promise limits the time of a change. Neither cost can simply go:

- A member that has not answered looks like one that is still verifying 150 dealings. Skipping it at once would cause the second cost in ordinary changes too.
- Without the verification, a hostile dealer could give a skipped member a share that it cannot use.

The manual now gives both figures. They were not measured again, and no run on 150 machines had absent admins.

**Test.** `member_whose_admin_has_not_approved_deals_nothing_and_gets_its_share_after_the_handover` completes two changes with an absent member.
