# Block streams that waited for the pacer exceeded the memory limit

A model that tested the limits found it. 56,000 streams each held a copied piece while they waited, and only the sent pieces were reserved.

**Fix.** A piece is reserved during its wait. Pacing before the copy would have to read the chunk twice.

**Test.** `block_pieces_that_wait_for_the_pacer_are_reserved`.
