# Protocol upgrades without a joint stop

## Problem

Releases 0.2.0 to 0.4.0 each changed the peer protocol, and each needed all members to stop together. A validator offered one version in its handshake,
so a rolling upgrade of four validators halted at the second. With 150 it would halt from the 50th until the 101st. A change could name a
`protocol_version`, but only one that the running binary had, so it could activate nothing.

## Options

| Option | Result |
|---|---|
| One binary speaks both protocols | Rejected without building it. Every rule and message would exist twice, and the mixed states would need tests of their own. |
| An external launcher replaces the binary at a change | A prototype moved 0.4.0 to a build with another wire version. The slowest receipt took 3.2 s with four validators at 20,000 transfers/s, and 6.9 s with 31 on three cores. But a launcher cannot make its member unprepared, and a member that was down never learns of the change. |
| Two installed binaries, and `exec` at the handover | Chosen. It changes no peer message and no stored format, so it could be released as 0.4.1 and installed one member at a time. |

An installed 0.4.1 cannot be corrected, so each decision below prefers the smallest contract with later releases.

## Decisions

**Nothing passes through `exec`.** The plan was to keep the listening sockets. That would fix descriptor numbers and listener names for ever, and create a kind of
start that happens once per release. A closed port costs little: the restarted validator dials every peer at once, and clients retry. In one validator's log, with
a full duplicate window, the time from the handover to `exec` was 19 ms, opening the data took 0.36 s, and the first vote followed 0.62 s later. Passing unsealed keys
would save an HSM call, but would fix their format too. The check proves that unsealing works unattended.

**A file selects the binary, not `epochs.log`.** The plan was to read the version from the stored handovers. But a later binary converts that file, genesis and the
key files, and may add settings and flags. And after a wipe there is no `epochs.log`, although the keys are converted. So the later binary writes `protocol-version` to both
directories, and the earlier one reads only that and three settings, before it parses its arguments. Asking the newest installed binary was also
considered, and would let a broken download prevent every start. The earlier binary does not write the file at the switch: if the later one
never gets as far as locking the directory, the earlier one can still start and serve reads.

**The selected binary verifies that it is the right one.** A binary of protocol 5 in `protocol-6/` would otherwise execute itself for ever, and one of protocol 7 would
convert the files. Comparing inodes fails for a wrapper script, so the version travels in an environment variable.

**The check needs a line of output.** An exit code would accept `/bin/true`, and an empty script.

**Who may own a binary.** Only root would exclude development networks and CI. Adding the validator's own user would let an intruder persist. The owner of the
running binary can already replace the validator, so trusting that user adds nothing. Checking only the canonical path was considered, and is wrong: a link that another user controls could select any
program of root's.

**The notice follows the ordinary handshake.** The plan was a separate connection, like that of a departure notice. That works only if the earlier side can dial, whereas one
reachable direction is otherwise enough. The price is that both sides must know each other's identity. A member that has missed the replacement of more than f identities
has also missed a change of shares, and needs its operator anyway.

**One notice is enough, but the branch survey stays.** Counting f + 1 later peers fails if hostile members give the certificate to one honest member. Skipping the survey
would let a hostile member feed a starting validator an upgrade that a recovery has abandoned. Each sender of a notice therefore counts as a contact of the survey.

**Tests announce another version.** A second build with a raised constant would add minutes to CI, and a third for a chain of upgrades. The `simulation` feature reads the version from
the environment instead. That exercises everything but conversions, which `scripts/check-live-upgrade` covers with real releases.

**The withholding attack is no `Behavior`.** Scenarios draw from the list of behaviors, so another entry would have changed every recorded seed.

## Results

| Check | Result |
|---|---|
| `upgrade`, 600 seeds each with 4 and 7 validators, and `withhold-upgrade`, 600 seeds with 7 | No violation |
| `withhold-upgrade` without notices, six seeds with 4 to 16 validators | Every run halts |
| 0.4.0, 0.4.1 and then a build of protocol 6, with one of four validators killed for the change, at 20,000 transfers/s with a full window | 8.2 million receipts, the slowest after 3.2 s |
| The same with every validator up | 7.2 million, the slowest after 3.5 s |
| Seven validators with two killed, after 5 s of load | 1.3 million, the slowest after 3.4 s |
| Four validators, with the load generator, gateway and observer of 0.4.1, after 5 s of load | 900,000, the slowest after 1.7 s |
| A validator of 0.4.1 with sealed keys returns after its peers have a fresh key, or a new generation | It switches within 0.1 s |

Each row on real processes is one run, on four cores of a busy machine. The two with a full window kept their data in memory.

**One run missed the limit of 5 s.** Four short runs with one of four validators killed had their slowest receipts after 5.6, 2.8, 2.4 and 2.3 s. The machine's load average was 225
on 32 cores after the first, and 114 to 174 after the others, in which validators waited for a core three to five times as long as they ran. In the slow run, validators voted again 1.0 s after
the handover, and the gateway's slowest payment took 2.6 s. That points to a starved load generator or backlog, but that run kept no record of its attempts, so the cause is not proven.

## What failed

`reconfigure submit --wait` ended with an error if it polled while every validator was restarting, although the upgrade succeeded. It now fails early only if another change has won.

The first test of a withheld certificate on real processes proved too little. With notices disabled, the second honest member still switched, because the recipient serves the
handover in the old protocol until it stops. The test now kills that member before the delivery, and then times out without notices.

## What remains

- Up to release 0.5.0, a check's result can be [a minute old at the handover](bugs/upgrade-runs-unchecked-binary.md).
- A member that misses an upgrade and is then removed gets a departure notice in a format that it may not know. It reports that its share may be retired, and its operator erases it.
- SIGHUP in the first milliseconds of the new binary ends the process, as at any start. The unit restarts it.
