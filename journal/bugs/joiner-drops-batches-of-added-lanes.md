# A joiner's disk dropped the batches of added lanes

**Symptom.** Two of 3,000 `chaos` seeds at 7 validators broke P2: 8002845 (`not-durable`) and 8002705 (`too-few-holders`).
Both grow the network from four members to six.

**Cause.** A block's `lane_indexes` has one word for each lane, and then the clock state. `BatchId::is_unordered` looked up a batch's
lane in that list even if the batch was of a later epoch. A joiner stores and reports new batches while it still downloads the last blocks
of the old epoch. For an added lane, the lookup returned a clock word, so the data log took the batch for ordered and forgot it.
The validator still held it in memory, and signed `stored` votes that a power cut would have made false.

Releases 0.3.0 and 0.4.0 have the same lookup, but only a negative clock lag is a word above an epoch's indexes. Proposal version 5
always writes `u64::MAX` as the second clock word, which exposed the second added lane in every such change.

**Wrong guesses.** The quorum parameter and the compact statements were new, and were suspected first. Neither is involved.
The checker was right, and is unchanged.

**Fix.** The epochs are compared first, and the lane's word only within one epoch.

**Test.** `blocks_of_an_earlier_epoch_drop_no_batch_of_an_added_lane` stores the batches before, between and after the old blocks, and reopens the disk.
