# `/readyz` advised a generation while only id volumes were unmounted

A model that tested the core found it on real processes. After a power cut, more than f validators started before their id volumes were mounted. Every validator advised the original data directories, which were in use, or a disaster recovery.

**Cause.** That reason predates the id directory, whose absence also counts as lost votes.

**Fix.** The reason, which the status page repeats, and the manual's recovery now name both directories. A text for the affected validators alone would not reach the other operators, who start the recovery. Their logs name the path.

**Test.** `halt_without_id_volumes_names_the_id_directories`.
