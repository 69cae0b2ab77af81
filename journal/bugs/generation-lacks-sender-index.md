# A generation does not restore a sender index with f holders (open)

**Found by** a model that tested generations on four real validators.

**Symptom.** All had pruned 77 blocks. One was restored from an early backup, two were wiped, and a generation started. Blocks were ordered again, but `/safez` still failed when the run stopped waiting, about 40 s later.
A key that had last read block 6 got "fewer than f + 1 members confirm the list of the sender's transfers".

**Cause.** Nothing certifies the sender index, so both a fetching validator and a client need f + 1 answers. A generation keeps certified blocks from one holder, but says nothing about the index.

**What was tried.** The bug was reproduced in that run, and in the test below. No fix was attempted. Two options were considered:

| Option | Assessment |
|---|---|
| Accept one holder's index after a generation | Unsafe: a hostile holder omits a key, which then [pays twice](wipes-refuse-keys.md). |
| The generation names a digest of the index, which operators approve | It needs a new field in the signed document, and the approvers still depend on that holder. |

**Test.** Morrow `known_issue_generation_restores_a_sender_index_with_f_holders`. It deletes only the index files of three validators, and checks the payer, not `/safez`.
With two holders instead of one, the key paid.
