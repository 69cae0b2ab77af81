# A reload makes a gateway ready for 3 s during an outage

**This is open,** with no attempt and no test. A model that tested [the fix for full disks](gateway-ready-while-disks-are-full.md) found it. A reload clears the flag that no validator is ready, and the monitor sets it again 3 s later.

**Idea.** Copy the flag, and start the monitor at once if it is set. Copying alone would leave the gateway unready for good if the outage ends before the next survey.
