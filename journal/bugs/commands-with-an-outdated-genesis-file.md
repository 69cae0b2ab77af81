# Two commands were wrong about an outdated genesis file

A model found both while it tested fresh group keys. Earlier tests shared one genesis file, which `rehearse` updates, but a real validator's file never changes.

| Command | Fault | Fix | Test |
|---|---|---|---|
| `evidence export` | From the second key change on, it skipped every new proof and exited 0, because it learned no key from a handover. `evidence verify` shares that code. | Both learn the handover's keys. | `evidence_under_a_later_key_needs_no_updated_genesis_file` |
| `genesis update` | With the network in epoch 4 and only two departed members running, it stored the key of epoch 2 and exited 0. | It fails unless a node has a recent block, or over a third are ready. | `genesis_update_fails_if_only_a_member_that_missed_the_change_answers` |

The first fix of `genesis update` asked for answers from over a third of the list. The two departed members of four would have passed that.

`evidence verify` also cached each epoch's keys by its number. A line with a forged handover could have supplied the keys for a later line with the true one. The cache now uses the configuration's digest, which `keys_of_a_forged_handover_do_not_serve_the_true_one` tests.
