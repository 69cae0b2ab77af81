# `/safez` allowed a stop while the clocks were split

**Found by** a model that tested this release's fixes of block time and of `/safez` on real processes.

**Symptom.** Two of four clocks were 60 s behind, and blocks continued. `/safez` succeeded, and the stop of one of the two halted the network.

**Cause.** The other validators voted for the earlier time on the word of exactly f + 1 peers. Their votes were timely, but depended on each of those peers.

**Fix.** For 16 views after such a vote, a health claim says how many answers beyond f + 1 supported it. Validators with such a claim raise the count in service only to a quorum plus that number.
Taking each of them out of service was simpler, but would also forbid a stop beside one validator that has started with its clock ahead, which the network survives.

**Cost.** While restarts confirm a step of the clocks, `/safez` fails once only f + 1 validators remain. Those must restart without it.

**Test.** Core `split_clocks_forbid_a_stop`.
