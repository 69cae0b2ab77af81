# A wiped validator chose between equal halves

Found by a model that tested the fixes of recovery on real processes.

## How it showed

A wiped validator of four heard from one current peer and from one with abandoned blocks, while the third was paused for 3 s. It stored the abandoned blocks.

## Cause

The survey of `bugs/wiped-validator-follows-abandoned-branch.md` ended at quorum - 1 answers, whatever they said. The validator itself knew no branch, so neither side had f + 1.

## Fix

The quorum - 1 answers must name the same branch. That alone would fail after a pause beyond the survey's 10Δ. So one verified header now excludes a block if it lists that block's recoveries
and a further one below it. Only the branches of two restores to one point still need f + 1 members.

## Cost

If a network is later restored to blocks that a recovery had abandoned, one member can keep wiped validators from downloading them. They must then be filled from an archive.

## Test

`wiped_validator_between_f_peers_of_each_branch_takes_the_current_one` in `crates/morrow-core/tests/scripted/recovery.rs`.
