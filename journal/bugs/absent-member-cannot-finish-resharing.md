# A member that had missed a resharing and the upgrade could get its share with neither binary

A model that tested upgrades found it. The member returned and switched within seconds. The new release refuses a resharing, and the old one then passes every command to the new one.

**Fix.** The check for protocol 6 fails while the member holds a card and lacks the share of the current epoch. The validator stays on the earlier release, whose `step` and `finish` work, and then switches by itself.

**Options.** That rule alone comes too late: at its start the member still has the share of its own epoch, and 0.4.1 keeps that result across the handovers. So the check also fails while a holder of a card has no current block. My first attempt compared the card's epoch, which is the one in which it was written, and failed. Refusing every unused card would stop each member that keeps a spare one. Finishing a resharing in the new release would bring the whole removed ceremony back.

**Cost.** After a restart, a holder of a card can be unprepared for a further minute, or for 5 s if an upgrade waits.

**Test.** `check_refuses_lost_votes_and_an_unfinished_resharing`.
