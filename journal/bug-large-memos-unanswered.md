# Two attacks with large memos left transfers without a receipt

Found by a model that tested attacks on 150 machines, on 0.3.0. **This bug is open.**
Under `censor-deadline` and `repeat-shards` with memos of 1,500 bytes, 7% of the transfers had no receipt at the end of the run.

## Reproduction

The simulator shows the symptom at 16 validators with a proportional load and budget, once the slowest links cannot carry both. Under 0.3.0, 24,552 of 47,789 transfers had no outcome, at a p99 of 21.4 s. The real run had 21.6 s.
With links of 77 instead of 50 Mbit/s it passes, and so does a simulation of 150 validators at 720 Mbit/s. That the real run had this cause is therefore likely, but not proven.
Seven real processes on links of 40 Mbit/s left 36% unfinished under 0.3.0, on a machine that was itself overloaded.

## Causes

1. Hostile reports make batches proposable at once, so no window filled. The queue formed between finality and durability, and almost nothing was refused.
2. A client suspended a silent validator only when another's receipt came on time. In an overload none does, so the attackers looked like the only validators with capacity.
3. Clients shed little or nothing in this scenario. Hostile leaders and uneven blocks probably reset their count of peaks.

## State

The [congestion window](bug-slow-validators-leave-no-outcome.md) answered the first cause while one slow peer could narrow it. That [let one peer cause refusals](bug-slow-disk-collapses-lane-windows.md), so it now takes f + 1, and no longer helps here. For the second, the Rust client now also suspends a validator that late receipts have overtaken, and gives it none of the excess.
Keeping the excess from every suspended validator was wrong, because late refusals suspend honest ones too. The Python client has the same condition, and is unchanged.

The third cause is open. The earlier builds left 3,000 to 15,000 transfers without an outcome 6 s after the load, and the final one leaves 23,240. Given time, 0.3.0 acknowledged all of them, the last after 58 s.

## Tests

`censors_do_not_hide_an_overload_in_which_every_receipt_is_late` in `morrow-client`. `known_issue_overload_under_attack_is_not_shed` in `morrow-sim` is expected to fail.
