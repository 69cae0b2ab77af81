# One half-filled disk throttled the whole network

**Found by** a model that tested [the attempt to slow a flood](hostile-lanes-fill-disk.md#slowing-the-flood-built-and-reverted) on real processes. No release had it.

**Symptom.** One of four validators was stopped, and another program took 52% of a second one's volume. Clients sent 3,000 transfers of 1 KB a second to the other two.

| Case | Acknowledged of 90,000 |
|---|---|
| With the limit | 29,973. The rest timed out, although the disk was 56% full and every validator was ready. |
| With the limit, and no validator absent | All, with a p99 of 1.1 s |
| Without the limit | All, with a p99 of 1.1 s |

**Cause.** A limited validator reports late, and with f absent ones a batch needs nearly every report. Hostile members can withhold theirs, and can cause the limit by a flood that takes half of the smallest honest disk.
The author had rejected a broadcast limit for exactly that property, and had tested one limited validator only beside three that report. The limit was also relative, so plain use could reach it with half of the disk free.

**Fix.** The attempt is reverted.

**Not built.** A limited validator could report at once a batch that about n / 2 others have reported, and the limit could apply only below the warning level. The first rule lets hostile reports lift the limit of the validators that need it most, so it needs a simulation at 150 validators.
