# A thief's handover made a validator erase its fresh share

A model that followed up on leads found it. Members made a fresh key offline, and then started their validators to collect blocks. One reached nodes that had certified a handover with the stolen key, entered that epoch, and erased its fresh share and its cards.

**Cause.** Nothing marked the old key as untrusted, so the offline ceremony looked like a rival that had lost.

**Fix.** `card --offline` writes `offline-change.json` to the key directory. Until the genesis file has a further generation, the validator enters no later epoch, erases no secret and prepares for no change.

**Rejected.** Writing the file in `finish` leaves the cards unprotected, and that command cannot tell that a change is offline.

**Cost.** A member that cancels the ceremony must delete the file. Its log says so at each start.

**Test.** `member_with_an_offline_card_enters_no_later_epoch_and_erases_nothing` in `crates/morrow/tests/node/reconfigure/group_keys.rs`.
