# A state file with a payment that release 0.4.0 abandoned was refused

**Found by** a model that tested generations on four real validators.

**Symptom.** Under release 0.4.0, a key paid, and all validators were then restored from earlier backups. After the upgrade and the first generation, `submit` with that key failed with
"the network has replaced blocks that the state file has read". Nothing was paid twice, and the receipt no longer verified. But the file does not list the lost payment, as it does for one that a generation withdraws.

**Cause.** `compare_segments` compares only the file's last block, last transfer and imported blocks with `kept_segments`. If one is outside them, it marks the whole file as unusable.

**Fix.** The segments do not show where the branches part: a later backup of the first branch can be restored after a recovery. So the file rewinds to the last payment whose whole range of possible block times is inside a segment.
Each later payment is listed as lost and becomes an attempt. Reading the log again removes the kept ones from the list, and `--skip-pruned` leaves them unknown instead of payable.

**Test.** `payment_outside_the_kept_segments_is_listed_as_lost`.
