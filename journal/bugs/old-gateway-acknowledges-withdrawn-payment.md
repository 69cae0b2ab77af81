# A gateway of release 0.4.1 does not stop at a generation

A model that tested upgrades found it. The gateway took the new generation's blocks for an outage, and answered a repeat of a withdrawn payment with its stored receipt.

**This is open.** The fault is in a released binary. The manual, the upgrade steps and `recover install` now say to stop such programs, which is no fix.

| Option | Verdict |
|---|---|
| An error from the validators | That release serves stored receipts after every error. Only a contradiction that it has verified makes it refuse its state file. |
| A header that contradicts it | It verifies only the first generation's domain. A new certificate in that domain would undo what a generation guarantees to every other reader. |
| Signed timestamps that contradict it | It asks for them only after it has verified a latest header, and a node has reported its block as pruned. Validators would have to lie about both, and no request shows the client's release. |
| Refuse earlier clients from the start | It needs a mark that clients of 0.5.0 lack too, and would stop every gateway at the handover of an upgrade. |
| Report the last kept block as the latest | That header verifies, but it is older than the withdrawn one, so it looks like a node that lags. |

A second reading of that release's `check_recorded_payments` confirmed this: once it has reached the end of the log, it discards every result but a refusal.
`known_issue_gateway_of_release_0_4_sees_that_its_payment_is_withdrawn` replays its requests against the new generation.

## Why no later release can fix it

The gateway's binary is fixed, so only the messages that it receives can change. Compare two executions after it has stored a receipt:

1. The validators are unreachable, and the payment stands. Release 0.4 answers a repeat with the stored receipt.
2. A generation has withdrawn the payment, and the network delays every message to the gateway.

It receives nothing in either, so it gives the same answer, whatever the validators send. With messages, the only one that stops it is a certificate in the first generation's domain that contradicts its receipt.
Honest validators must never sign that: a ledger of 0.4 would apply it as a block, and after a lost key they cannot. **No fix is left to try** but the upgrade of that program.
