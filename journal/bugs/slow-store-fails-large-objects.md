# A large object failed for good on a slow link to the store

**Found by** a model that read the archive of release 0.5.0.

**Symptom.** A read of 8 MiB had 10 s, and a write 1 s for each MiB. Below about 7 Mbit/s, the same object timed out at every attempt, so nothing was pruned.

**Fix.** The 10 s of a read apply to each part of its answer, up to 160 s. The time for the bytes of a write doubles after each timeout, up to 16 times.

**Rejected.** Longer fixed timeouts would delay the detection of a silent store.

**Cost.** After an outage, a write that hangs can take 17 minutes to fail. A store that trickles holds a lookup for up to 160 s.

**Tests.** Node `large_object_passes_a_link_of_one_megabit_per_second` and `answer_that_stalls_times_out`.
