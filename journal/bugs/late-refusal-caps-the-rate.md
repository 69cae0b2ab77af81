# One late refusal caps a client's rate

After a peak, a gateway paid 2,600 of 10,000 offered transfers a second for the remaining 55 s of a run.

The pacer compared its ceiling with the load at the latest send, without decay. A validator at its ceiling got nothing for a whole round trip. After a refusal that took
500 ms, the load had decayed by then, so the next ceiling was the minimum again. Only another refusal updates the round trip, and none comes at that rate.

Both clients now compare the decayed load. `late_refusal_does_not_cap_the_rate_permanently` offers 8,000 transfers a second after refusals of 0.2, 0.6 and 2 s.
On four local validators whose answers were delayed by 600 ms during an overload, a gateway afterwards paid 5,000 of 5,000 a second. Release 0.4.0 paid 2,306. Each is one run.
