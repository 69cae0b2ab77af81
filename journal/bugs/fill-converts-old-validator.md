# Filling an earlier release's validator left it unable to start

A model that tested upgrades found it. `observe --fill-validator` of the upgraded observer rewrote the directory in its own format, and reported success.

**Fix.** Before it opens the directory, the command reads the vote log's format version, and refuses an earlier one without `--convert-directory`. An empty directory has none, so it then refuses if a source runs a release before 0.5.0.

**Cost.** A fill before a joint upgrade needs the flag.

**Test.** `fill_converts_the_directory_of_an_earlier_release_only_on_request`.
