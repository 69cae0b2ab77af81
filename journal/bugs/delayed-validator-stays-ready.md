# A validator that was 9 s behind stayed ready

Found by a model that tested the core and the validator's API.
The delay of all messages to one validator grew slowly to 9 s. Its `/readyz` stayed 200, and it answered `not_yet_known` 7 s after a receipt.

## Cause

Delayed blocks arrive at regular intervals, so each looked recent. The answers to a health query counted until 12 s after the query, however late they arrived.

## Fix

A validator is caught up only while a quorum has answered a query of the last 5 heartbeat periods, which is 5 s by default. It queries every 2 periods instead of 5, so that one lost answer still changes nothing.
The sync of the answered heights keeps its 12 periods, so a slow disk has the same effect as before.

## Options

Ignoring answers with a round trip above 5 s would leave the last timely answer valid for 12 s. Dating blocks by their timestamps would make readiness depend on the wall clock.
Counting blocks against elapsed time fails in the mode with a short block interval.

## Cost

There are 2.5 times as many health queries and answers: by calculation, each of 150 validators sends 149 a second instead of 60.

## Test

The scripted test `validator_behind_a_growing_queue_stops_being_current_within_five_seconds`.
