# The leads about payments

Models noted these while they tested releases 0.4.0 to 0.5.1.

## Real, and fixed

| Lead | Entry |
|---|---|
| A crash during the first open of a backup loses its mark. | [crash-forgets-backup-mark](bugs/crash-forgets-backup-mark.md) |
| A restore deletes the surviving attempt logs. | [restore-deletes-attempt-logs](bugs/restore-deletes-attempt-logs.md) |
| The unpaid second use of a reference leaves the list of losses. | [repeated-loss-gets-other-receipt](bugs/repeated-loss-gets-other-receipt.md) |
| `--ignore-unknown-ids` turns off a token's guard. | [ignored-id-disables-token-guard](bugs/ignored-id-disables-token-guard.md) |
| A file whose signing spans four slots fails. | [slow-token-exhausts-attempts](bugs/slow-token-exhausts-attempts.md) |
| A PIN file with a byte order mark costs a login attempt. | [pin-file-with-byte-order-mark](bugs/pin-file-with-byte-order-mark.md) |
| Three silent nodes block payments with deadlines. | [silent-nodes-block-deadlines](bugs/silent-nodes-block-deadlines.md) |
| `submit --reference` cannot pay with a window. | [window-refuses-single-submit](bugs/window-refuses-single-submit.md) |
| A SIGTERM after a reload skips the last read. | [reload-skips-final-read](bugs/reload-skips-final-read.md) |
| An archive with a withdrawn tail fails `reconcile`. | [withdrawn-tail-fails-reconcile](bugs/withdrawn-tail-fails-reconcile.md) |
| A converted file that gets a window pays a reused reference twice. | [converted-file-forgets-reused-reference](bugs/converted-file-forgets-reused-reference.md) |
| A second successor with an earlier cutover is never announced. | [old-release-pays-past-cutover](bugs/old-release-pays-past-cutover.md) |
| A copy that `cp` restores in place, or one of release 0.5.0, does not wait. | [copied-state-pays-file-twice](bugs/copied-state-pays-file-twice.md) |
| A gateway does not fetch the earlier receipts of its predecessors. | [predecessor-receipts-are-not-fetched](bugs/predecessor-receipts-are-not-fetched.md) |
| An old kill blocks `--skip-pruned` after a generation. | [old-kill-blocks-skip-after-generation](bugs/old-kill-blocks-skip-after-generation.md) |
| The rule for files ignores a pending competing spelling. | [file-ignores-competing-spelling](bugs/file-ignores-competing-spelling.md) |
| The manual's backup command works only once. | It now replaces the previous backup. |
| An idle master key needs `--skip-pruned` more than once. | The manual was wrong. |

## Real, and open

A conversion after a restore [sets aside](bugs/downgrade-loses-write-ahead-log.md) the write-ahead log of release 0.3.0.

## Refuted

| Lead | Evidence |
|---|---|
| The long run of the simulation predates deadlines. | Both workloads passed 10,000 seeds with them. |
| Morrow's own Ed25519 signer may reveal a key. | By reading only. A nonce depends on a secret prefix and the whole message, which has the sender, so neither two accounts nor a wrong cached key can share one. The test's 512 comparisons with the library use the same scalar and point arithmetic. |
| An attempt in a backup from before the first gateway gets no stored receipt. | By reading, the gateway [fetches it](bugs/gateway-omits-earlier-receipts.md) at its start. |
| A stale node's abandoned header refuses a good state file. | By reading, only headers that the trust table accepts are compared, so it takes an undeclared rollback. |
| A gateway that is behind rejects what another deadline has paid. | By reading, the rejection says that it is final only for its own deadline, and no block can contradict that. |
| A lookup says `pending` after the deadline. | By reading, a lookup has no deadline, and a request with a later one can share the attempt until the slot ends. |
| After a generation, an attempt that a deadline has rejected is listed as possibly acknowledged. | By reading it is, because a request with a later deadline may share the attempt. The rejected request's repeat is rejected again, so the entry pays nothing. |
| A token's new login does not compare the public key. | By reading, every session compares it with the first one's. |

## Read, and left as they are

| Lead | Why |
|---|---|
| A false `first_height` makes the fetch of earlier receipts retry for ever. | It does. Giving up while a node claims the block would let an outage lose receipts, and no payment waits for the fetch. |
| A lost reference was listed under a later attempt's id, without a height. | The list has the latest loss of each use, and an attempt has no height. |
| Late payments that 0.5.0 has read stop no successor. | The successor knows those payments, and the copy's next one stops it. |
| On a short list, one hostile report lets a converted copy of a replaced key pay while its own validator is down. | Such a list has no honest majority to ask, and needing every node [stopped keys](bugs/silent-node-delays-converted-key.md). The next start asks again. |
| A second successor pays unannounced in a slot whose id the first has taken. | It announces in the next slot. Waiting would let a thief of the old key stop it for good. |

## Not tried

- A reference window never deletes the receipts of a converted file's old table.
- A refused PIN ends a gateway with code 1, so a supervisor that restarts it can lock the token.
- A rerun of `submit --receipt` does not sync the directory if a killed run's file is visible.
- `reconcile` with a replaced key lists as lost what its successor has paid again.
