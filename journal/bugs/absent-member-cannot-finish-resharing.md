# A member that had missed a resharing and the upgrade could get its share with neither binary

A model that tested upgrades found it. The member returned and switched within seconds. The new release refuses a resharing, and the old one then passes every command to the new one.

**Fix.** The check for protocol 6 fails while the member holds the card of a resharing without its share. The validator stays on the earlier release, whose `step` and `finish` work, and then switches by itself.

**Options.** Refusing only a missing current share comes too late: at its start the member still has the share of its own epoch, and 0.4.1 keeps that result across the handovers. So a card for a later epoch counts too. Finishing a resharing in the new release would bring the whole removed ceremony back.

**Cost.** The card of a change that was given up must be deleted before the member is prepared.

**Test.** `check_refuses_lost_votes_and_an_unfinished_resharing`.
