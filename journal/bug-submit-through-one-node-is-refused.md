# `reconfigure submit` through one node refuses a safe change

Found by a model that tested the fixes of storage. No release had this bug, and **it is only narrowed.**

## Cause

`submit` repeats the [count of the sender index's holders](bug-maintenance-loses-sender-index.md), and an unlisted member cannot report its index.

## Fix

The refusal now asks for the node list. It had suggested `--allow-history-loss`, which would also skip the check for an unsafe change.

## Test

`refusal_for_too_few_answers_names_the_node_list`.
