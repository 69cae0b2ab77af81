# Peers that could not confirm their epoch sent departure notices

A model suspected it of departed peers. Another reproduced that on real processes, and found the case of `--min-epoch` beside it.

**How it showed.** A removed member erased its share on the word of three departed peers that had been restored with their keys. It also did so among peers without a share that ran with a higher `--min-epoch`.
Both are what backups of an abandoned epoch look like, and the erased share can then be current.

**Cause.** The [earlier fix](peers-without-shares-confirm-removal.md) silenced only the participation `missing-share`. The participations `departed`, `below-min-epoch` and `unsupported-protocol` take precedence over that one.

**Fix.** The key files decide. A peer sends notices if it has its share of the current epoch, or if it has departed and erased every share, which a quorum had to confirm. A member without its share admits no departed member.

**Options.** Silencing every departed peer would make [more removed members keep their shares](two-removals-keep-share.md).
The first version cleared the list of departed members at every validator without a share. That included the departed one, which dials only while it is listed. A model that tested the fix found that it then kept its share after a restart.

**Cost.** A departed peer that still has its share does not count toward the 2f + 1 notices.

**Tests.** `departed_peers_that_hold_a_share_send_no_notice`, `member_that_restarts_after_its_removal_erases_its_share` and `peers_without_a_share_confirm_no_removal_below_their_min_epoch`.
