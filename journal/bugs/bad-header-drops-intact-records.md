# One bad frame header dropped every later record

A model that followed other models' unproven leads found it. After one flipped bit in the first header of `evidence.log`, neither of two proofs
remained.

**Cause.** The scan cannot trust a frame after an invalid header, and jumps to the watermark. Nothing read the kept copy.

**Fix.** Storage searches each `NAME.damaged-N` for frames. The node verifies those handovers, packages and proofs against genesis, and appends the
valid ones.

**Options.** Accepting frames on their checksums is unsafe. A hostile member chooses enough bytes of a record to embed a frame, and CRC-32 is no
obstacle. Repairing the header from its remaining fields fails for a whole bad sector.

**Cost.** Each start reads the quarantined files until the operator removes them.

**Test.** `valid_records_after_a_damaged_frame_header_are_recovered`, which also plants an uncertified handover.
