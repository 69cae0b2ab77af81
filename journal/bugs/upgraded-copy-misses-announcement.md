# A state file that release 0.5.0 had read past an announcement ignored it

Found by a model that tested [the announcement](old-release-pays-past-cutover.md) on real processes, in two forms.

An outdated copy that was upgraded before the cutover paid past it. A successor's gateway that was upgraded within the announcement's slot answered 504 until that slot ended.

**Cause.** That release stores the transfer as a payment from the log, and the conversion left it so. The successor then sent the same id again, dropped its receipt, and waited for a block that it had passed.

**Fix.** Opening the file turns such a row into the announcement, and [asks the validators](window-forgets-announcement-before-upgrade.md) if a reference window may have forgotten it. The receipt of the own submission counts too.

**Test.** `announcement_that_an_earlier_release_has_stored_as_a_payment_is_applied`.
