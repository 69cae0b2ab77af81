# A gateway of release 0.4.1 does not stop at a generation

A model that tested upgrades found it. The gateway took the new generation's blocks for an outage, and answered a repeat of a withdrawn payment with its stored receipt.

**This is open.** The fault is in a released binary. The manual, the upgrade steps and `recover install` now say to stop such programs, which is no fix.

| Option | Verdict |
|---|---|
| An error from the validators | That release serves stored receipts after every error. Only a contradiction that it has verified makes it refuse its state file. |
| A header that contradicts it | It verifies only the first generation's domain. A new certificate in that domain would undo what a generation guarantees to every other reader. |
| Signed timestamps that contradict it | It asks for them only after it has verified a latest header, and a node has reported its block as pruned. Validators would have to lie about both, and no request shows the client's release. |
| Refuse earlier clients from the start | It needs a mark that clients of 0.5.0 lack too, and would stop every gateway at the handover of an upgrade. |

There is no test, because the suite has no earlier binary.
