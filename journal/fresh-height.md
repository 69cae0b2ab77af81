# Knowing that a validator is caught up and whole

## The problem

A validator compared its height with the highest certificate that it had seen. With an empty disk it had seen none, so it was caught up
and missed 0 blocks. Wiping seven validators in turn on that signal lost 3,551 of 5,478 acknowledged transfers. After SIGCONT, a validator
was ready while 200 blocks behind. A certificate proves that a height was reached, and nothing about when.

## Options

| Option | Why not |
|---|---|
| Wait until a block becomes durable in this run | Fetched blocks count, and so do old blocks from socket buffers after a pause or a partition. |
| Compare the block's timestamp with the wall clock | A wrong clock would permit a wipe. |
| Ask a quorum once, at the start | It misses pauses and partitions. |
| Ask a quorum every second | 298 more messages a second per validator at 150, and a short pause still passes. |
| Ask every 5 s, and void the answers on a pause or a stall | Chosen: 60 messages a second. |

An answer is dated by its query, and tied to the run by a random id. It counts once the height that it names is synced here. A false high
claim only removes its sender from the count, and false low claims cannot make up a quorum. The oldest open answer of a peer is kept
rather than the latest, which with short blocks could always be one block ahead.

Only the status uses this. Admission still compares with known certificates, since admitting a transfer too early costs only time.
The missing count is at least 1 while the height is unconfirmed, so that scripts which wait for 0 are safe.

## History that peers have pruned

A wiped validator without retention asked for pruned blocks for ever. Peers could announce their first height, but a quorum of such claims
says nothing about the one peer that keeps everything and is down. So there are two states. Blocks that every reachable peer refuses are
*unavailable*: clients get `pruned`, and the validator is not whole. They are *pruned* only once all peers have refused them and f + 1 of those
are whole, which blocks that were lost everywhere never satisfy. One dead or hostile peer can therefore keep a validator in the first state.
Neither state is stored, so a restart asks again.

## Twins

The owner of a key looked for a vote that it had not cast. Two honest processes with one key cast the same votes, so there was none.

| Option | Why not |
|---|---|
| Believe f + 1 peers that saw two processes | It misses a twin that reaches few peers. |
| Relay a signed run id with its view | It needs views to advance, or an earlier run's signature could be replayed. |
| One process signs that the other's run id is not its own | Chosen: one peer suffices, and no peer can forge it. |

The first version failed its test, in which the processes took turns every 0.6 s for 6 s. The healthy process sent its run id only every 5 s,
so the exchange did not finish. Peers now poll a validator twice a second for 10 s after its run id changes.
