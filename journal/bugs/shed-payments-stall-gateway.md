# Shed payments slowed a gateway until their slot ended

Found by a model that tested overloads on real processes.

After a million shed payments, a gateway at 20 payments a second stayed busy, and `/healthz` took seconds.

**Cause.** A shed payment stays an attempt until its id expires. Every 5 s, the gateway copied, sorted and looked up all of its attempts again, also those that it had stored. Outside an outage, nothing limited their number.

**Fix.** It keeps a set of the attempts that the state file may lack, and handles only those. Comparing all of them in memory was tried first, and still took up to a second. With 2,000,000 attempts, new references get `overloaded`.

**Cost.** After an overload that large, new references wait until the hub repeats the shed ones, or the slot ends.

**Test.** `deferred_attempt_is_stored_again_only_if_its_commit_is_discarded`.
