# An import skipped a damaged block and reported it as stored

A model that tested the operator's tools found it. After a stop, `observe --import` stored nothing and exited with 0, although the observer had logged
a damaged block.

**Cause.** Known damage reached the manifest up to 256 blocks later, and neither an import nor a fill read the blocks that it skipped.

**Fix.** Both first read the stored blocks of their range. The next sync after damage also writes the manifest.

**Options.** A durable mark alone misses the damage that nobody has found yet.

**Cost.** Each run with `--import` or `--to-height` reads the stored part of its range.

**Test.** `import_replaces_a_block_whose_damage_is_not_yet_known`. Without the fix, a background thread can still find the damage first.
