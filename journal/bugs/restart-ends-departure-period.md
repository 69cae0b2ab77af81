# A restart kept a removed member from erasing its share

A model that tested the ceremony and changes of members found it in release 0.3.0.
The remaining validators restarted just after the new epoch's first block, and then refused the removed member, which had not seen that block.

## Cause

A start ended the 50Δ for departed members if any block followed the handover.

## Fix

A start ends the period only if the stored blocks cover it, both by their time and by their number at the normal interval. Otherwise the period begins again.
The wall clock, or block time alone, would count an outage during which nobody could connect.

## Cost and limits

A restart can prolong the time in which a departed member reads the blocks up to its removal.

## Tests

`restart_admits_departed_members_until_blocks_have_covered_the_period`.
