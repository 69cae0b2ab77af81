# Two attacks with large memos left transfers without a receipt

Found by a model that tested attacks on 150 machines, on 0.3.0.
Under `censor-deadline` and `repeat-shards` with memos of 1,500 bytes, 7% of the transfers had no receipt at the end of the run.

## Reproduction

The simulator shows the symptom at 16 validators with a proportional load and budget, once the slowest links cannot carry both. Under 0.3.0, 24,552 of 47,789 transfers had no outcome, at a p99 of 21.4 s. The real run had 21.6 s.
With links of 77 instead of 50 Mbit/s it passes, and so does a simulation of 150 validators at 720 Mbit/s. That the real run had this cause is therefore likely, but not proven.
Seven real processes on links of 40 Mbit/s left 36% unfinished under 0.3.0, on a machine that was itself overloaded.

## Causes

1. Hostile reports make batches proposable at once, so no window filled. The queue formed between finality and durability, and almost nothing was refused.
2. A client suspended a silent validator only when another's receipt came on time. In an overload none does, so the attackers looked like the only validators with capacity.
3. Clients never shed a transfer that an attacker had once taken, and gave the attackers the excess again whenever late receipts had suspended most validators.

The first guess for the missing shedding was that hostile leaders reset the clients' count of peaks. A trace refuted that: the count never started, because validators refused almost nothing.

## Fix

The [congestion window](slow-validators-leave-no-outcome.md) needs slow probes to f + 1 peers, and here one honest link was slow. That validator now reports its late sequencing, which starts every owner's pending limit.

| Cumulative change, seed 1 | Without an outcome 6 s after the load |
|---|---|
| The congestion window | 23,240 |
| The pending limit | 4,286 to 18,937, by its parameters |
| **A validator that withholds gets only probes, and its transfers can be shed** | 0, also with seeds 2 to 4 |

An unrelated change of timing then left 5,753 again: a gap of 2 s between blocks reset one client's count shortly before the load ended. A short gap now resets nothing if transfers were overdue before it.

Keeping the excess from every suspended validator was wrong, because late refusals suspend honest ones too. Attacks on the fix in the client's model showed two more ways to hold the excess.
A censor went unnoticed if only copies got receipts, so every receipt of the latest block now counts as evidence. A validator that ordered one transfer a second got its overdue ones back, so a second failure of one transfer now counts as withholding.
Resending everything from a validator that merely trails was tried, and caused 64,100 duplicates among 100,000 transfers. Its queue now stays unless it is shed.

## Cost

An honest validator that is seconds slower than the others counts as withholding too. Transfers that it still orders may then end as `unknown`.

## Tests

`large-memos.toml` in `morrow-sim`. `censors_do_not_hide_an_overload_in_which_every_receipt_is_late`, `overload_leaves_no_transfer_with_censors` and
`validator_that_never_refuses_does_not_keep_taking_the_excess` in `morrow-client`. [Python](python-late-receipts-hide-overload.md) has its own.
