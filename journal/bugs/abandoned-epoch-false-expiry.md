# An abandoned handover gave a false `expired`

Found by a model that tested the operator's tools and procedures.

## How it showed

A recovery abandoned two epochs of four members, and the network then grew to seven. Two hostile members served the abandoned handover, and both clients called a paid transfer expired.

## Cause

A client kept the handover with the highest epoch, whatever its branch. The honest founders' statuses then counted as a quorum of that epoch, in which two claims suffice.

## Fix

A proof of the epoch now ends with a [survey of the branch](follower-takes-abandoned-blocks.md) if a handover has arrived since the last one, or a ready node has reported other members.
A handover that the survey excludes is forgotten and refused, and the proof is repeated. It fails if the survey has no result.

## Options

Requiring equal epoch numbers misses an abandoned epoch with the current number. A survey before the adoption would delay a true handover beyond the grace period, which lets an old quorum hide it.

## Cost

After epoch 0, the first proof of a process and the first after each change wait for a survey. A hostile node can cause one every 30Δ.

## Test

`abandoned_handover_confirms_no_expiry` in both clients.
