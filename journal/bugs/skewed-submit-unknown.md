# A wrong clock and one silent node made a submission time out

A model that tested the commands saw it once. With a clock 5 s off and one of two listed nodes paused, `submit --file --timeout 10` ended as `unknown`.

**Cause.** The key check waited 5 s for the silent node. Every block then looked old, so the check of the generation waited 5 s more, and again every 30Δ.

**Fix.** In both clients, once a ready node has a block within 30 s of the local clock, the others get one more second. The key check has already given them 5 s.

**Rejected.** Accepting that block at once would give a hostile node the last word within the 30 s.

**Test.** `wrong_local_clock_does_not_repeat_the_wait_for_a_silent_node`, in Rust and in Python.
