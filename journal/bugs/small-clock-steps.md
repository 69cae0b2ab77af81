# Small clock steps escaped the budget

Found by a model that tested recorded histories against the promises, on 0.3.0.
Steps of 25 s every 3 s moved block time 400 s ahead, and a new id of the true time was `expired`.

## Cause

The witness adopted any wall clock within 30 s of block time, and the sequencer charged witnessed time to no budget.

## Fix

A validator knows the exact sum of its steps: its wall clock minus its start time and its monotonic clock. It now proposes its wall clock only while that sum fits the budget.

| Other option (reasoned) | Why not |
|---|---|
| Keep the sequencer's budget, and anchor the witness at the latest block | Steps of up to 10 s are not charged, and each block refills 2.3 s. |
| Charge the sequencer's budget with all unwitnessed time | A witness anchored at a block lags by the time to finality, so every later block would be charged. A hostile leader could also spend the budget. |

The budget no longer refills. Once correct forward steps of one run add up to 150 s, further ones wait a day for their confirmation.

One case remains. A hostile time source can keep a quorum's clocks within 30 s of block time while hostile leaders add 30 s in each turn. A voter must follow a block time that its wall clock agrees with, or a validator
that started with a slow clock could never vote. The same source can also just wait a day. See [a start under clocks that are ahead](start-under-clocks-ahead.md).

## Tests

`small_steps_and_fast_clocks_share_one_budget` in `morrow-types`.
