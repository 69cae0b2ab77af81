# Control tunnels can leave a relay no slot for bulk ones

**This is open.** A model that tested the relays noted it by reading. A partition whose pairs need more tunnels than its relays have showed it on real processes.

Sixteen validators were split into 7 and 8, with one relay for the 56 pairs, at 100 transfers a second without failover. A lower limit on open files reduced the relay's slots. Each row is one run on a busy machine, and blocks continued in all.

| Slots | Transfers with a receipt, of 5,000 |
|---|---|
| 200, of which 112 were used | 5,000 |
| 56 | 4,667 |
| 48 | 3,612 |
| 32 | 2,746 |

**Cause.** All control tunnels are requested at once, and a bulk tunnel only after its control tunnel. A lane whose owner gets too few bulk links presumably reaches no quorum of holders.
With 150 validators and 512 slots, an even split has too few slots below 18 relays. So this does not explain the lanes that once stalled with 50 relays on saturated cores.

**Option.** Give each channel half of the slots. It was not built, because blocks would then stop wherever only control tunnels now give a quorum, as with 32 slots above.

**Test.** `known_issue_control_tunnels_leave_a_slot_for_a_bulk_tunnel`.
