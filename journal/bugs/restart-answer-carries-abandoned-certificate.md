# One hostile member could stop every validator after a recovery

Found by a model that fixed recovery, by reading. A scripted test confirmed it; no released attack behavior sends this message.

## How it showed

After a recovery that abandoned blocks, a peer sent their durability certificates inside answers to the restart query. The recipient took one for the certificate of its own next block, and stopped as diverged.

## Cause

After a recovery, a durability certificate counts only with its header. That check was made for `Message::Certificate`, but not for the certificate in a `RestartAnswer`.

## Fix

An honest answer holds only a consensus certificate, so any other is ignored. That costs nothing. The third caller of `receive_certificate` has already checked the header.

## Test

`abandoned_durability_certificate_in_a_restart_answer_changes_nothing` in `crates/morrow-core/tests/scripted/recovery.rs`.
