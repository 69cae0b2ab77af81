# A reader of an abandoned epoch does not stop at the new generation

A reader stores the key of epoch 1, and exits. The validators are restored to epoch 0, and start a generation. A new `submit` then waited for its whole timeout,
and ended as `unknown`. It returned no lost receipt. A `follow` and an observer that had kept running stopped at once.

Only a quorum of the latest admins that a reader knows may stop it. Its files hold that epoch's key, but not its admins, and no node serves the abandoned handover.

Only the last of these options was built:

| Option | Result |
|---|---|
| Fall back to the admins of an earlier epoch | Retired admins could then stop every reader. |
| Store the admin keys with the trust table | It should work, but changes genesis files, state files and both clients. |
| **Fall back to them only if more than a third of the listed nodes report that generation** | One of those nodes is honest. Retired admins alone stop nobody, and no format changes. |

Test: `reader_of_an_abandoned_epoch_stops_at_the_new_generation`.
