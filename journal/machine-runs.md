# Measured timeouts, credit and compact statements on separate machines

## Questions for the first run

One machine with 32 cores cannot carry 150 validators at 20,000 transfers a second, and the machine model misses measured rounds by more than 15%. So these need 150 machines:

1. Do measured timeouts end the listing of honest leaders, and what do they cost under the two worst attacks of 0.4.0?
2. Do compact statements lower a validator's CPU time or its rounds? Where does that time go?
3. Does credit carry 1,500-byte memos under attack, and 300,000 transfers a second without `busy` answers?
