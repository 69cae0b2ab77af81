# A removed member's hub got receipts of a later block

A model that stalled a gateway's link around a handover found it. The token was checked against the block that the gateway had followed, which can be 5 s old. `/v1/receipts` and `/v1/heights` then searched the validators, and returned blocks of the next epoch.

Both now check the token's member against the epoch of their result, as block streams do.

No test of the project holds the follower back while a search passes. The fix was checked only on real processes, with the stalled link that showed the bug.
