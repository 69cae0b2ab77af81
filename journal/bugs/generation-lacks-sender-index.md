# A generation did not restore a sender index with f holders

**Found by** a model that tested generations on four real validators.

**Symptom.** All had pruned 77 blocks. One was restored from an early backup, two were wiped, and a generation started. Blocks were ordered again, but `/safez` still failed when the run stopped waiting, about 40 s later.
A key that had last read block 6 got "fewer than f + 1 members confirm the list of the sender's transfers".

**Cause.** Nothing certifies the sender index, so both a fetching validator and a client need f + 1 answers. A generation keeps certified blocks from one holder, but says nothing about the index.

**Options.**

| Option | Assessment |
|---|---|
| Accept one holder's index after a generation | Unsafe: a hostile holder omits a key, which then [pays twice](wipes-refuse-keys.md). |
| The generation names trusted holders, from which validators fetch | The trust would never end, and a holder could give each member other answers. |
| The generation names the digests of exported copies, and `install` stores their union | Chosen. One true copy suffices, and the quorum that installs has f + 1 honest holders, so the ordinary fetch serves everyone else. |

With at most f holders, all can be hostile, and no protocol can tell. So each approver must name every digest, and a proposal with another list is refused.

**Tests.** `generation_restores_a_sender_index_with_f_holders`: an idle key pays, and a key that paid in pruned blocks and lost its state file does not pay again.
`sender_index_is_installed_only_with_its_confirmed_digest` covers the commands.
