# A state file with a payment that release 0.4.0 abandoned is refused (open)

**Found by** a model that tested generations on four real validators.

**Symptom.** Under release 0.4.0, a key paid, and all validators were then restored from earlier backups. After the upgrade and the first generation, `submit` with that key failed with
"the network has replaced blocks that the state file has read". Nothing was paid twice, and the receipt no longer verified. But the file does not list the lost payment, as it does for one that a generation withdraws.

**Cause.** `compare_segments` compares only the file's last block, last transfer and imported blocks with `kept_segments`. If one is outside them, it marks the whole file as unusable.

**What was tried.** The bug was reproduced with the 0.4.0 binary, and in the test below. No fix was attempted. Withdrawing everything from the start of the abandoned branch may work,
but the file must first determine that height, also after several recoveries. A height that is too high keeps a lost payment as acknowledged, which is worse than the refusal.

**Test.** Payments `known_issue_payment_outside_the_kept_segments_is_listed_as_lost`. It models the log and writes the current format, so it does not cover the conversion from format 5.
A fix must also replace `file_that_has_read_a_block_outside_the_kept_segments_is_refused`.
