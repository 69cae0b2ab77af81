# Each missing batch of a hidden chain scanned its lane's statements

A model that tested large networks found it by reading. 49 hostile peers can put 150,000 statements into one lane, and a finalized chain of about 40 batches caused a scan for each, on the consensus thread.

**Fix.** A batch that an earlier scan has guessed causes no further one, except as the first gap of a cut. A scan also ends once too few holders remain for any guess. Any other scan follows a round trip for a batch that could not be guessed.

**Options.** A limit on the visited entries would let hostile peers turn the guesses off. An index of widely named batches does not help, because f hostile peers are enough to enter it.

**Test.** `guessed_ancestor_causes_no_further_scan_of_the_statements`. The time of a scan was not measured.
