# The key ceremony

## The problem

Joint-Feldman is specified over a broadcast channel, with a threshold of f + 1. Morrow has neither. Members exchange
files through anything at hand, and the polynomial has n - f coefficients: 101 at n = 150. Three textbook steps fail
as a result: agreeing on the dealers, answering complaints, and ruling out rogue keys. All three were found by
working through attacks before writing code; the options below without numbers were rejected on paper, not built.

## Agreeing on the dealings

| Option | Why not |
|---|---|
| Each member sums the dealings that it has, and signs that digest once | Safe, but one dealing shown to half of the members splits the signatures for good. |
| A coordinator proposes and each member signs once | A hostile coordinator splits them the same way. |
| After a split, start a new attempt and sign again | 52 honest members sign attempt 1 and the 49 withhold theirs. Attempt 2 completes, and the 49 can then complete attempt 1 too: two valid genesis files, and latecomers join the wrong one. |
| Leaderless rounds, each member voting for what it sees | Each hostile dealer spoils two rounds, by appearing late and by equivocating late: up to 98 rounds run by people. |
| **Approve, then sign, with locks and a coordinator per round** | Chosen. It costs one more exchange. |

A signature locks its author until a later round's quorum approves something else. Operators take the role of the
timeouts, and only they advance rounds, so a hostile member cannot. A coordinator has two rounds in a row, and its
second proposal is its first minus the exposed dealers. A fresh selection would let the hostile dealers enter one at
a time, each costing a round.

My first plan put the seed share into the signature, to save an exchange. But a member can sign different transcripts
in different rounds, so 52 honest seed shares can accumulate for a transcript that is never decided. The hostile
members could then build a second genesis that passes every check. Seed shares now wait for the decision, which makes
a valid `seed(0)` proof of it.

## Complaints

The textbook dealer answers a complaint, or a missing acknowledgement, by publishing the share. Then a channel that
delays honest members makes honest dealers publish their shares, and the adversary collects whole key shares. Two
quorums of 101 overlap in 52 members, so three more than its own 49 let it certify two blocks. No honest dealer's share
may ever be published, and a complaint has to prove itself.

| Option | Verdict |
|---|---|
| Put the encryption randomness in the plaintext | Proves a wrong share, but not a ciphertext that fails to decrypt. |
| Publish the Diffie-Hellman point with a proof | Needs HPKE's internals, so our own KEM. |
| Publicly verifiable encryption | Removes complaints, but needs range proofs, which would be our own code. |
| **One HPKE key pair per dealer; a complaint publishes that private key** | Chosen. Stock HPKE and no proof. The roster grows to 2.9 MB at n = 150. |

## Absent members

An absent member cannot complain, so a hostile dealer can give it a bad share and stay in the transcript. I first
designed the usual share repair, in which 101 helpers send masked Lagrange terms. It needs a fixed helper set, and
more rounds to identify a helper that lies. It is unnecessary: the late complaint proves the dealer hostile, so its
polynomial is no secret, and each member publishes its share of that one dealing. Each is checkable alone, and any 101 do.

The same step handles a complaint that arrives after the proposal. Refusing to sign on any complaint looked simpler,
but deadlocks: a colluder shows its complaint against another colluder to some honest members only, the others lock, and
neither group can move. So a member signs once every known complaint has 101 reveals.

**What remains.** Repair needs 101 valid shares. If the channel delays 49 honest members past the deadline while 49
hostile ones vote, only 52 honest members may hold valid shares, and the others cannot be repaired. Agreement and secrecy
survive; the honest quorum does not. A bivariate sharing would repair from 50 helpers, with 50 times the commitments. Building
the high-degree polynomial from low-degree sharings should cost about the same as today and remove the assumption, but
is no longer Joint-Feldman and needs its own analysis. It is the next thing to try. Until then a member waits for every
answer unless its operator says that the deadline has passed.

## Rogue keys

I assumed that valid shares show that a dealer knows its polynomial. That holds when the honest members that check
outnumber the degree. Here the degree is 100 and there are 101 honest members. With **one** of them absent, the last
dealer can set its constant term to `a·g - Σ others`, still give 100 valid shares, and know the group secret `a`.
`rogue_key_with_valid_shares_for_every_present_member_is_refused` builds that dealing.

Each dealing therefore has a Schnorr proof over all of its coefficients, batched with powers of one challenge. One response
is checked in G1 and G2, which also shows that the two commitments agree, with no pairing. The G1 commitment exists because
an absent member cannot publish its own G1 public share, and G2 points do not yield it.

## Cost

`dkg rehearse --validators 150` took 126 s and 257 s on 32 shared cores, at load averages of about 50 and 130, for 1,939 and
1,698 CPU seconds. An idle machine was not available; the CPU time implies about a minute. In the first run, dealing and
reviewing took 75 s: each member decodes 30,300 points and multiplies each by a full scalar.

The second run's network was started on the same machine. It acknowledged all of 15,000 transfers at 1,000 a second, with a
p99 of 18 s at a load average of 560. That shows that the keys work, and nothing about latency.

Each step is a new process, and a member's only state is its own signed messages. Three choices keep the expensive
checks from repeating at every step:

- The member's own review is its record of which dealings it has verified.
- The status report trusts a dealing that f + 1 members have accepted. A member's review and `verify` do not.
- The transcript contains the summed key, so it is checked once, at approval. Signing and releasing the seed share
  then took 1.5 s and 2.8 s for all members, where the approval took 32 s.

Not done: a multi-scalar multiplication for the proof. By operation count it would save about a third of the total.

## Do the tests notice?

Each defence was removed in turn, and the tests below n = 150 were run.

| Removed | Failing tests |
|---|---|
| The lock | The withheld-signature scenario, and the 200 random delivery schedules |
| Relaying the approvals behind a signature | Only the random schedules |
| Waiting for repair before signing | The scenario that leaves an honest member without a share |
| The proof of knowledge | The rogue key, the copied dealing, and mismatched G1 and G2 commitments |
