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
| A removed member's API client read blocks of the next epoch. | Its access was checked every 500 ms. | It is checked before each poll of the connection. The peers' rule for a log that is past the known epoch now covers the API too; that case was not reproduced, and has no test. |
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

## What remains

- A member that lacks its current share keeps its earlier card secrets, which yield retired shares. `morrow_retired_keys` does not count them, because its alert says to delete the file.
- `step` can deal for a change that was cancelled in the last 30 s, if its validator missed that.
- Observers and gateways do not tie their clients to members, and a skipped member never runs `ready`.
- One founder that never verifies its share keeps every founder's `secret.key` from being erased. It is outside the key directory, so operators delete it before the first resharing.
