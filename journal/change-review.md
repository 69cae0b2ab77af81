# A review of the fixes to member changes

A model that wrote none of [key custody](key-custody.md), [key erasure](key-erasure.md) and [activation](epoch-activation.md) attacked them with real processes,
four members and at most one hostile. This is not an audit. Each fault that ran has a regression test.

## A forged card disclosed the key

In a change where all members pass `card --new-identity`, the proposer replaced two honest cards with its own. The description looks the same either way: four new keys.
`approve` warned the two victims and signed, and their `step` dealt, and only then said that they would get no share. The proposer's three shares interpolated to the group secret.
The guide tells operators to confirm each key by another route, but the program knew of the forgery, and a warning is no defense.

| Option | Result |
|---|---|
| Refuse in `approve` | An offline admin key approves without the key files. A member that moves to a new machine also has a reason to approve such a card. |
| Have the current admin key sign each card | A member that lost its keys cannot, so an exception is needed, and the forger uses it. |
| **A member whose own card is foreign does not deal** | Chosen. f hostile members need quorum - f forged cards, which leaves 2f dealers. |

It needs no flag and no format, and holds even if nobody compares keys. Joiners' cards have no such witness and must still be confirmed.
The cost is that at most f members can write their cards on another machine in one change.

## Other faults

| Fault | Cause | Fix |
|---|---|---|
| A late member ran `step` and `finish` as documented, and stayed in the old epoch with its retired share. | After a change of identities it can connect to nobody, and the machine reads key files only for a change that it knows. | The keyring looks for new files every 2 s while no quorum is connected. Always polling was rejected, because a file that does not unseal would call the HSM for ever. |
| With its next key files truncated, a member stayed prepared, and then erased its only good share. | The check only opened the file. | It hashes the file, and loads it again if the bytes differ. Comparing the hash alone would fail after `seal`. |
| `finish` said "Wrote the share" over a damaged file, and `ready` said to run `finish`. | An existing file was skipped. | `finish` fails and names it. It does not overwrite, because the cause may be an HSM that is briefly down. |
| `status` called an abandoned attempt `active`, and a late member's `finish` stored its useless share. | A change omits the cards, so a retry with the same `--activation-time` is an equal change. A first attack missed this, because the default time is the present. | The decided sharing is compared too. |
| One validator made `submit --wait` report a durable block, after which operators destroy their backups. | It believed any claimed height. | It verifies a header. |
| One validator could choose who is reported as unprepared, and so who is skipped. Found by reading. | The median of the lists by length | A member is reported if half of the validators name it. |
| A removed member's API client read blocks of the next epoch. | Its access was checked every 500 ms. | It is checked before each poll of the connection. The peers' rule for a log that is past the known epoch now covers the API too. |
| Without `api.tls.client_members`, such a client kept its access. | Nothing required the entry. | `ready` refuses a removal while a client has none. Refusing to start would stop networks at the upgrade, and cutting off unassigned clients would stop a bank's own payments. |
| Removing a client from `api.tls.clients` made the reload fail, so that it stayed admitted. | Its entry in `client_members` was an error. | It is a warning. `ready` still catches a misspelled path. |
| The identity of an unsubmitted change received pending batches. | Messages were sent by member id. | Such a connection gets only requests for a handover. |
| A skipped member's identity key was erased if its validator was in an epoch before it joined. Found by reading. | "Not a member" also described a joiner. | Only a departure or a held share erases it. |
| A killed `finish` left a second copy of a secret, which `seal` does not see. | Temporary files were erased only in `cards/`. | They are erased beside shares too. |

The first and the last came from a script that follows the guide through five random changes under load: replacements, refreshes and new identities, with sealing,
half of all commands killed once, validators killed between steps, absent members, and restores of the backups from after `card` and after `finish`.

## Equivocators and /safez

`/safez` counted a proven equivocator as in service, while the page said that the network tolerates no further fault. Stopping a validator of four then makes the network depend on it.

| Option | Result |
|---|---|
| Exclude it for a day, or until a restart | A validator records only a member's first conflict, so a member that continues would count again. |
| **Exclude it for the epoch** | Chosen, as for invalid votes. The objection was that one accidental twin forbids maintenance for ever. But any change ends it, so a quorum decides when to trust the member again. The reason names the member. |

## What held, and the changed tests

After the fixes, six runs of that script made 30 changes with 523 killed commands and 41 killed validators. Every final member held each of 507 acknowledged payments once,
no payment failed, and no retired secret remained.

Joiners of a pruned network of seven, with two remaining members stopped, wait for a skip list. That is necessary: nobody can tell those two from partitioned ones, and with two departed members
and one hostile they are a quorum of the old epoch. With the list signed, the change had a durable block after 3.9 s. Only the simulator tested retention with a change, so a test with real processes was added.

Two rewritten tests had lost coverage. Nothing verified a complaint of a version 1 ceremony any more, and drawn changes at most double a network, although 4 may grow to 9. Each has a test again.

## The exceptions that the review left

The review ended with five exceptions that only the documents covered. Each now has a fix, and a test on real processes.

### A missed cancellation

`step` dealt if its validator had a block of the last 30 s. The test stops a validator, cancels the change and runs `step`, which dealt.

| Option | Result |
|---|---|
| A shorter limit | Any limit on a block's age leaves a window of that length. |
| Wait for the height to rise | A hostile peer can feed a lagging validator old blocks one by one. |
| Order a transfer with a random id, and read the epoch from its receipt | It needs no clock, but it puts a transfer in every ledger, and needs API credentials. |
| Ask a quorum of validators | It needs no clock either, but every member needs credentials at n - f others. |
| **Wait for a block whose network clock is `clock_skew_ms` after the start of the step** | Chosen. Validators vote for no proposal that is further ahead, so a quorum voted for it after the step began. |

Block time would not do, because it lags for up to a day after the clocks step. The first `step` now waits for `clock_skew_ms` and up to one block interval.
What is left cannot be closed: a step that starts before the cancellation is final is concurrent with it. A slow clock at the dealer extends that by its error.

### Card secrets of a member without its share

The validator kept every card, since any might yield the missing share. But a member refuses to step with a card that it has used for another change. A change with such a card
therefore activates only if a quorum skips the member and counts it toward f, and the key does not depend on that card. Used cards of earlier epochs are now erased.
The property test checks this at each activation, before any late member has its share.

Unused cards, and those of rival attempts at the same epoch, must stay. A configuration does not name its cards, and the channel that does is not on the validator.
Naming them would not close the case either: a spare card that two attempts used in its owner's absence is one secret that yields both shares.
Only members that lack their share keep such cards, and those are at most f. `morrow_retired_keys` now counts them, and its alert no longer says to delete the file.
The cost is that a member which stepped with a card, was skipped, and misses the next resharing too, gets its share only from a third.

### A silent founder

| Option | Result |
|---|---|
| Always erase `secret.key` in `finish` | A late complaint could never be answered, and would block `finish` at every member that had not run it. |
| Move it beside `validator.key` | The installation moves only `validator.key`, and so would leave the secret behind. |
| **Store it in `validator.key`** | Chosen. It yields nothing but that file's keys and the parts of that share, and is sealed, moved, backed up and erased with them. |

The rule that waited for every member is gone. Only a founder's key file has format 2.

### Clients of a removed member

Three exceptions had one cause: a client without a member kept its access, and only `ready` objected. The default is now the reverse, so such a client is refused once anybody has left.
The review had rejected that because it can stop a bank's own payments. But that failure is loud and ends with a reload, and a leak is neither. `ready` and `--check` fail beforehand,
each start warns, and the refused client is told why. Observers share the validator's code for this.

A gateway has one client, whose token can pay from the gateway's account, so by default the two belong to one bank, and the validators cut off both. `--token-member` is for a gateway
that one member runs for another under its own certificate.

Writing the test of a wiped validator showed, by reading, that the driver flushed blocks before it published the epoch that the API checks. It now publishes first.
A wipe alone does not exercise the gate, because honest peers send the handover at once. The test also deletes `epochs.log` while the peers are paused, and fails there without the gate.

## Node lists

A gateway and an observer were given 14 damaged or misleading lists, and then 400 reloads in 18 s under eight paying clients. Each of 586 references was paid once, a block stream had no gap or repeat,
and every malformed list was refused. Four things failed.

| Fault | Cause | Fix |
|---|---|---|
| No warning of a departed validator that was shut down, which is the usual case | The survey knew only what nodes said about themselves. | It compares each listed id with the verified members. |
| After growth from 4 to 7, lookups of unpaid references got 503, with no warning and with `/readyz` at 200. | The list was below n - f, although nobody had left. | The gateway warns of that. |
| The same with wrong indexes, or one validator under four names | | A member counts only under its own index. |
| An observer ignored SIGTERM while a reload's read hung. | Dropping a tokio runtime waits for its blocking pool. | A reload has a thread of its own. |

Reading the file code found two more. `change.json` was opened as a trusted file, so a pipe of that name in the channel blocked every command. And a killed `seal` left a temporary copy of the
share of genesis beside `key_file`, the one directory in which such files were not erased.
