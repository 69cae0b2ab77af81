# Payments in progress hung after a renewal of the client certificate

Found by a model that tested the clients and connectors, also in 0.3.0.
If the validators removed the old certificate right after the gateway's reload, its open payments got 504 after the whole timeout.

## Cause

A request kept the connections with which it began.

## Fix

A reload cancels each payment and lookup, and repeats it with the new settings within the original timeout. The payer allows both at any time.
Running the old and the new call side by side would double a batch's memory, and the old one could win with an error.

## Cost

A reload sends the pending transfers once more.

## Test

`request_in_progress_moves_to_the_nodes_of_a_reload`.
