# One hostile member keeps moved validators from resuming

Found by a model that tested moves on real processes. No data is lost. It stayed open at first, because every rule that ends the wait can abandon acknowledged blocks.

## How it showed

Five of seven validators were stopped cleanly under load, and moved to copies. A hostile one reported lost state, and no block followed. A silent one had the same effect. With an honest one, blocks resumed.

## Cause

[More than f copies resume](moved-devnet-never-resumes.md) only once every validator has answered, and none has lost state in another way.

## Why no safe rule exists

Take four validators. A and B start from copies of cleanly stopped directories at height H. C is intact at height H, and D is silent.

1. The copies are current, and D is hostile.
2. The originals of A and B ran again after the copy, while C was cut off. They acknowledged block H + 1 together with D. D is honest, holds the last copy of that block, and is now cut off.

A, B and C have the same files and get the same messages in both histories, for any length of time. A rule that resumes in the first therefore resumes in the second.
There it certifies another block H + 1, although nobody is hostile, an honest validator still has the first, and no operator has accepted a loss.
With n = 3f + 1 validators, f + 1 copies and f silent validators are a quorum in the same way. Against a single silent one, the other f - 1 can be hostile and hide the block.

| Option | Why not |
|---|---|
| Resume after a quorum of answers, or after a timeout | It forks the log in the second history. |
| Ignore up to f reports of lost state | The hostile member stays silent instead. An honest D also reports lost state if it starts without its volume, which still has the block. |
| Sign the height at a clean stop | The originals of the second history have signed the same. |
| Disable the original before the copy | It needs a new command, and a second use of that copy is the second history again. |

`outdated_copies_wait_for_every_vote_log` runs such a second history, with a silent and with a wiped D.

## Remedy

Only the operators know that their copies are current, and `--accept-lost-votes` states it. It needs a quorum, so no hostile member.
Current copies still hold every vote, and a validator contradicts no vote in its log. Every quorum for a recovery includes an honest validator that has stored the last acknowledged block, so that block stays.

In one run each on real processes, the hostile validator was silent, or reported lost state and cast no vote. Nine new blocks of 250 ms were durable 5.7 s and 5.2 s after the restart with the flag.
All six honest validators then exported the earlier blocks byte for byte, also after their restarts without the flag.

A hostile member can force one more step if at most f honest validators are intact. It answers only some of the moved validators, which then see f + 1 intact peers and continue the old views, while others have already voted for a recovery.
Neither group is a quorum. The procedure's next step, `--discard-above-height` at the common height, resumes without that member and discards no block. This was shown only in a scripted test.

## Tests

`known_issue_moved_validators_resume_beside_a_hostile_member` is expected to fail.
`flag_resumes_moved_validators_without_a_hostile_member_or_a_loss` and `discard_height_resumes_moved_validators_that_a_hostile_member_has_split` run the remedy.

**Later.** [Generations](../generations.md) removed the cause, and replaced the tests named here.
