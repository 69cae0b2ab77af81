# A start under clocks that are ahead expires ids of the true time

Found by a model that tested recorded histories against the promises, on 0.3.0.
All validators restarted with clocks an hour ahead. 65 s after the correction, each new id of the true time was still `expired`. A lead of over a day now needs a [confirmation](../time-confirmation.md), and a smaller one is a stated assumption.

## Cause

A validator believes the wall clock with which it starts.

## Fix

It is narrowed. Validators that have started since a step now accept the earlier time of f + 1 peers, so it takes a quorum of starts instead of f + 1, unless blocks also stop for 30 s.

After a quorum's machines boot, no fix exists. Compare a boot after an outage of an hour with an immediate boot under clocks that are an hour ahead. Disks, clocks and messages are equal, so the first header is too. In the first
case it must have the later time, or receipts are misdated. Every released client takes such a header for proof that earlier ids are never ordered, and pays again under a new id. Ordering those ids after the correction would pay twice.

If only the processes restart, the boot clock could witness the time between the runs. That was not built. It would need a stored boot id and a flag to confirm a correct step, and it does not cover the usual trigger, a boot before synchronization.
The same two cases also return there. While a host suspends a virtual machine, the guest's boot clock can stand still, so a real outage looks like a step between two runs. Today a restart corrects that lag, as the released documents say.
With the stored boot clock it would not, and receipts would be misdated for a day. The tests of long outages, among them that of `bugs/outages-stop-retention.md`, make exactly this restart and require the later time.

The answer `expired` stays true, and both clients, `submit` and the gateway date new ids by block time.

The simulator's `early-expiry` check still exempts this case. Without the exemption, 11 of 86 `clock-step` runs failed, each after a quorum had restarted across the step.
It now takes more than f validators that are hostile or have started under such clocks. Before, one start was enough while more than f clocks were ahead.

## Tests

`restart_of_less_than_a_quorum_does_not_confirm_a_wrong_step` in `morrow-core`.
