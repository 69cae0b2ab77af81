# The documents contradicted each other or promised too much

Found by models that listed the promises of release 0.3.0 and compared them with each other and with the project's goals. **Some of the 43 items are open.**

## Cause

A promise was repeated on several pages, and a change or a newly found exception reached only one of them.

## Fix

A page was corrected only where it was out of date, or where its promise is impossible. Where the system could keep the stronger promise, the page keeps it and the item is open.
Adding each exception to each page would have ended every contradiction, but would have turned bugs into documented behavior.

### Open at that time

[A later comparison](../contradictions-of-operations.md) has their current state.

| Item | State |
|---|---|
| Five views are certain only up to 54 validators. | A committee of f + 1 would make them certain, with longer guarded views. The pages state the probability. |
| No time to a block or a receipt is promised. | None is possible before stabilization. After it, [overload](slow-validators-leave-no-outcome.md) still prevents a useful bound. |
| The gateway and one Python process are not shown to sustain 20,000 transfers a second, and the example ledger has no margin. | Their pages say so. Nothing was measured again. |
| A wrong clock expires nothing early. | A hostile leader [no longer confirms a step](hostile-validator-confirms-step.md). A step of up to 150 s is still followed, and can halve an id's lifetime. |
| A wrong clock prunes nothing early. | The [loss of three quarters](fast-clocks-prune-early.md) of the period is fixed. It can still be 150 s short, which only `clocks.md` says. |
| A change of members keeps every promise. | [With `--absent`, a member without a usable card can still cost the group key](skipped-members-lose-key.md). |
| No client or peer can exhaust a validator. | A listed client can saturate the link or the API threads, as `security.md` says, and [peers can fill the link](snapshot-flood-fills-link.md). |

### Corrected, because the stronger promise is impossible

| Item | Why | The pages now say |
|---|---|---|
| A receipt proves storage on a quorum. | f signers can lie about their disks. | It proves a quorum's attestations, and 52 honest copies. |
| Nobody can predict a leader. | Validators must know a leader to follow it. | Nobody can influence the election, or learn its result before the previous view's votes. |
| Each reference is paid exactly once, and a repeat is always safe. | A client that gives up leaves it unpaid, and the flags of `reconcile` replace a proof with the operator's word. | At most once. `getting-started.md` keeps its sentence, which is true of the command that it shows. |
| `allow_repeat` never pays twice. | It confirms what the log cannot show. | A wrong confirmation pays twice. |
| Every retry gets the same receipt. | A pruned block yields no Merkle path. | It does while a node retains the block. |
| A restored validator casts no conflicting vote. | It [cannot recognize a snapshot](undeclared-restore-votes-twice.md). | A snapshot needs `--recover`. |
| Payments resume within a minute of a clock's correction. | Block time [cannot go back](start-under-clocks-ahead.md). | Ids from a local clock alone have the same condition as expiry. |
| Block time is true unless a quorum's clocks were wrong. | Voters must allow for delay and skew, and more than f wrong clocks are part of every quorum. | `ledger-guide.md` has both limits. |
| Only a Python process's first ids can expire at once. | `sign_transfer` asks no validator. | It needs a recent block. |
| A change assumes only the bound on departed members. | A quorum of any sharing can sign. | Honest members must erase retired and cancelled shares. |
| An observer has all history, and checks every link. | It cannot fetch what every source has pruned. | After a gap, a block rests on its certificate. |

### Corrected, because a page was out of date or incomplete

| Item | Result |
|---|---|
| P5 names the sender of every invalid share | P5 gives the [budget](invalid-share-not-attributed.md), which is a known issue, the chance for a late vote, and the cases in which validators can disagree. |
| P4 holds under attack | The 18 scenarios without a row in `stalls.md` ran for a minute each at 150 validators, without a violation. |
| Who can say `expired` | f + 1 current members, with their signatures |
| The use of a handover | Every claim needs it: expiries, listings and heights. |
| A new id only after `expired` | Also after a `conflict` with a different payment |
| The window of an id | The client guide mentions early ids. |
| Storing before submitting | `python/README.md` says that its example omits that step. |
| A pruned lookup | Validators answer `pruned`, and both clients report `unknown` with that cause. |
| An oversized batch | OpenAPI gives 400 above 10,000 payments, and 413 above `--max-pending`. |
| 503 from `/v1/blocks` | OpenAPI lists it. |
| An abandoned request | The changelog says that its transfers can still be ordered. |
| References and currencies | `payments.md` lists blank references and control characters. OpenAPI describes its limits in bytes, and `eur` is `EUR` at the gateway. |
| Wrong clocks and f | `security.md` counts them for progress. |
| Guarded views | The alert says four failed views, as `GUARD_AGE` is 5. |
| A lost validator directory | It needs no `--recover`, because a missing vote log has no floor. |
| A silent bulk connection | `simulator.md` says that a real idle one takes longer than the modelled one. |

### Unchanged

| Item | Why |
|---|---|
| A certificate takes n - f votes, not 2f + 1. | Two groups of 99 among 150 could share only hostile members. |
| Validators that are not hostile use up f. | A copied vote log and a damaged last vote are now recognized. Snapshots and [departed members](departed-members-fork.md) cannot be, and the guarantees name both. |
| `init` knows every leader, and the skip list raises the hostile share of blocks. | P3 assumes the ceremony, and concerns the election, which the skip list does not change. |
| The data budget suits 160,000 or 200,000 transfers a second. | Both are measured. At 200,000, the p99 was 1.27 s on real machines, and up to 2.05 s in the simulator, which has under 1 s at 160,000. |

## Cost

None.

## Test

No test compares prose. The linked files name the tests of the open bugs, and the other open items have none.
