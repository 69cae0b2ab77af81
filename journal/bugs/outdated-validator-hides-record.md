# A record that was published at an outdated validator had no effect

A model that tested changes on real processes found it. `member publish` read the latest record from the listed validators, added one to its version, and succeeded once any of them had synced it.
At a wiped or isolated validator, it signed a version that was already used, so a revoked client certificate stayed admitted. With an older record, an omitted `--client` could also restore a revoked one.

## Options

| Option | Result |
|---|---|
| Use the time as the version | The new record wins, but omitted flags still come from the outdated one. An HSM also needs the same version in two runs. |
| Require answers from a quorum of listed validators | Correct, but a bank reaches other validators only through the record that it is about to publish, or whose certificate has expired. |
| Require a ready validator | Readiness says nothing about documents. |
| Wait until a quorum sends the same digest of all documents | One hostile member that replaces its own record every second prevents that. |
| **A quorum must hold the same records of this member, before the signature and after it** | Chosen. |

Any two quorums share an honest validator, so the first check sees every record that the second has confirmed. A listed validator counts for itself.
The member's own validator also asks its peers, at most four times a second whatever its clients do. The direct count still works when all addresses have changed and no validator reaches another.

A validator's answer has no signature. So the command accepts a claim about peers only from the first listed node, which by convention is the bank's own.
At first, that node only had to name the publisher's id as its own, so another bank's hostile validator at the top of a list could confirm a quorum alone. A model found that by reading.
An answer now counts only under the id that the node list gives its address. `--node` gives no id, so [each URL counts only for itself](first-node-confirms-record-alone.md).

## Related fixes

- `--next-admin-key` continued the previous key's versions, so a thief's version 2^64 - 1 outlived the key. Each key now starts at 1.
- A start deleted a synced approval if the unsynced copy of its proposal was lost in a power cut. Publishing now syncs what a document depends on. Syncing every copy would let hostile members load the vote log's disk.
  This was found by reading. The test checks which copies are needed, and cuts no power.
- A validator offered its published card for a day, even if a restored key directory lacked its secrets. It now checks for the files.

## Tests

`record_published_at_an_outdated_validator_is_refused_or_takes_effect`, `wiped_validator_alone_extends_the_latest_record_and_gives_it_to_a_quorum`,
`approval_and_skip_statement_are_accepted_after_their_prerequisites_alone` and `validator_replaces_a_card_whose_secret_it_has_lost`.
