# Blocks stop if the binary of a new protocol fails on every validator (no fault of the protocol)

A model that read the manual of release 0.5.0 listed it, and suggested a fallback to the earlier binary before the new one's first write.

It takes more than f validators that run a faulty program, which no promise covers, and it loses nothing. Each binary has passed its check on that member's files, at the handover too.

The fallback would make things worse. A validator knows only that its own binary has failed:

1. It fails everywhere, and a fallback would resume blocks.
2. It fails on half of the members, for a local cause such as a library, and the others have voted in the new protocol.

The validator sees the same in both, because the other half may be slow. In the second, those that fall back and those that have converted their files are each short of a quorum, and neither may cross over after a vote. An outage that one corrected binary ends would then need a generation.
Agreeing on the fallback first takes a quorum that runs a common working protocol, which is what is missing.

**Test.** `network_resumes_once_a_quorum_replaces_a_binary_that_fails_everywhere` runs the manual's remedy on real processes.
