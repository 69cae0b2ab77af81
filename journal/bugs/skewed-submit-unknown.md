# A wrong clock and one silent node ended a submission as unknown

A model that tested the commands saw it once. With a clock 5 s off and one of two listed nodes paused, `submit --file --timeout 10` ended as `unknown`. It repeats on real processes, and has two causes.

**The outcome is intended.** A file is paid only after the log was read to its end. Two of four nodes are no quorum, so only a block near the local clock can show that end, and a wrong clock shows none.
The command therefore ends the same without the pause, and its error names both conditions. With all four nodes listed, the same clock and pause paid in 3.9 s.

**The pause added a needless wait.** Every block looked old, so the check of the generation waited 5 s for the silent node, and again every 30Δ. In both clients, once a ready node has a block within 30 s of the local clock, the others now get one more second. The key check has already given them 5 s.
Accepting that block at once would give a hostile node the last word within the 30 s.

**A wrong guess.** I took that wait for the whole cause, until the real command failed again. With the pause, other waits still use up a timeout of 10 s, so the error then says only how far the log was read.

**Test.** `wrong_local_clock_does_not_repeat_the_wait_for_a_silent_node`, in Rust and in Python.
