# A reload made a gateway ready for 3 s during an outage

A model that tested [the fix for full disks](gateway-ready-while-disks-are-full.md) found it. A reload cleared the flag that no validator is ready, and the monitor set it again 3 s later.

**Fix.** The flag outlives a reload. If it is set, the monitor resumes once the new settings have read a block. Resuming at once was wrong: a first block that takes over 3 s looked like a halt, which clears the flag.

**Cost.** After a reload to a list with ready validators, the gateway stays unready for 3 to 4 s.

**Test.** `reload_does_not_end_an_outage_of_every_listed_validator`. A first version blocked a validator's disk, and passed without the fix, because that validator sent no blocks either.
