# A gateway stayed ready while full disks stopped its payments

A model that tested the manual found it. With full disks at two of four validators, each payment got 504, while the gateway's
`/readyz` succeeded and its log had no warning.

## Cause

The gateway judged the network only by the age of the latest block, and empty blocks continue on full disks.

## Fix and options

If the survey of the node list, which runs every 30 s, finds no ready validator, the gateway repeats it every 3 s. From the first
repeat that agrees until one that does not, `/readyz` fails, and the log says why. The unready validators must outnumber the nodes
that give no status, so one validator's word among slow ones decides nothing.

- Using the refusals of payments was rejected. A proxy sends none to an unready gateway, so nothing would show the end of the outage.
- A separate metric would have left `/readyz` wrong.

## Cost

Detection takes up to about 40 s. The HAProxy example then answers every request with 503, as in a halt, also reads of old blocks
and repeats of paid references. The nginx example sends them to the second gateway.

## Test

`only_a_majority_of_unready_validators_shows_that_none_is_ready`. It covers the rule, and `reload_does_not_end_an_outage_of_every_listed_validator` the polling.
