# A paused validator on a slow link stays behind

**This is open,** with no attempt. A model that tested the flow control found it on real processes. A validator on 8 Mbit/s kept up with 5 Mbit/s of load. After a pause of 5 s it needed over 20 s in 5 of 34 trials, where the spare rate allows about 8 s. The build before that change of the flow control did so in 6 of 34.

**Cause, inferred from heights.** The next block shares the link with up to 15 later downloads and their hedges, because their number follows memory and not the link's rate.

**Test.** `known_issue_paused_validator_on_a_slow_link_falls_no_further_behind`. In its simulation every link is that slow, and the lag grows to 6.5 to 13.4 s in eight seeds. Whether that has the same cause is not traced.
