# After a second restore, an abandoned log stops the network

Found by a model that tested the fixes of recovery.

## How it showed

All validators resumed from backups, and three later resumed from the same backups again. The fourth returned with its log of the first recovery, and the three exited with 1.

## Cause

The recovery view follows from the restored state alone, so both recoveries use the same views.

## Fix

Only the returning validator exits, because [f + 1 members are on another branch](pruned-gap-hides-abandoned-blocks.md). The first fix used timestamps for that.

Its finalization could still be the highest, and then stalled blocks. An epoch that both branches enter reuses views in the same way. So after a recovery, a consensus certificate from a peer
counts only once f + 1 validators have sent a vote or a certificate for its subject in this run (`tally/witnesses.rs`). A current certificate has f + 1 honest signers, whose votes arrive within Δ.
For a certificate that it lacks, a validator asks every peer, and a signer that lacks it too answers with its vote.

One replayed vote of the earlier branch also made its signer believe that it had lost state. Except at the start of a run, that now takes f + 1 reporters in a recovered network.

## Options

- A recovery view from the wall clock needs agreement on a time, has too few bits beside the height, and does nothing for a reused epoch.
- Ignoring the peers whose header conflicts stops an honest holder, but a hostile one can send a current header.
- Accepting one witness after a long stall would have saved the requests to all peers. A hostile member could then replay at every power cut.

## Cost

After a recovery, each vote costs a lookup in a set, and a validator that is behind needs f + 1 peers to learn the current view. A network without a recovery has the rule only at a start.
With the rule forced on from genesis, a sweep of 1,500 simulated runs had no failure.

## What remains

Until the network passes the reused views, a hostile member that kept a validator's old votes can make it recover at its next start, as after a lost disk. After a restart of more than f validators, blocks then need `--accept-lost-votes`.
Requiring f + 1 reporters at a start too would let more undeclared restores vote twice, which is worse. `known_issue_replayed_vote_makes_a_starting_validator_recover` runs this case.

No rule at the starting validator can do better. Take two runs in which its log ends in view v, all validators restart, and one peer shows its nullify vote for v + 1.
In the first, that vote is from the first restore, and the peer is hostile. In the second, a quorum has returned to snapshots, and the peer is the honest survivor.
Signatures are deterministic and a nullify vote names no block, so the disk and the messages are the same bytes. The second run needs a recovery, or the quorum could finalize a view that it has nullified.

The two restores would have to sign different bytes. Their disks are equal, so that takes fresh input on which a quorum agrees before its first vote, such as a number that the operators choose for each restore.
An operator who repeated a number would get today's behavior, and one who mistyped it a stalled recovery. It was not built.

A guess that such votes also frame their signer was wrong in a scripted run: a relayed proof counts only if f + 1 peers accuse the signer.

## Test

`second_restore_of_one_backup_survives_a_replay`, `replayed_vote_of_an_earlier_restore_causes_no_state_loss` and `recovered_network_resumes_from_certificates_that_one_validator_holds` in `crates/morrow-core/tests/scripted/recovery.rs`.

**Later.** [Generations](../generations.md) removed the cause, and replaced the tests named here.
