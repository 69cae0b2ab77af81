# An unwritable timeline file stopped the validator

A model that tested the operator's manual found it. The manual's relative path resolves to a directory that an installed validator cannot write, so every validator that followed it exited.

**Fix.** The failure is a warning, as that of a later write already was. `--check` still reports it, and the manual names the right directory.

**Test.** `validator_runs_without_its_unusable_timeline_file`.
