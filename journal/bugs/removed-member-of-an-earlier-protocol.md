# A removed member on release 0.4.1 kept its share

**Trigger.** A member is down during the switch to protocol 6, and is then removed.
Its peers refuse it before the hello, so it gets no upgrade notice. Its departure notice has a fresh key, which 0.4.1 cannot decode.
With the real binaries it logged "Unexpected length of input", and kept `validator.key`.

**Fix.** A listener completes TLS with a departed identity that the upgrade's handover still lists. If the hello names protocol 5, it sends that handover and nothing else.
The real 0.4.1 then switched and erased its share within a second. Without the next binary it still cannot.

| Failed attempt | Why |
|---|---|
| Admit it only just after it was sent a departure notice. | It worked, but needed state, and no build with the current decoder could test it. |
| Do this for every earlier protocol. | A hello ends the refusals that make a member ask for its departure notice. A 0.5.0 member with an updated genesis file rejects the upgrade's handover as retired, and so kept its share. |

**Test.** `member_that_missed_an_upgrade_and_its_removal_switches_and_erases_its_share`.
