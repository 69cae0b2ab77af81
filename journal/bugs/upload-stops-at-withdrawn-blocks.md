# `archive upload` failed at a file with withdrawn blocks

A model that tested the operator's tools found it. After a generation, the command called a withdrawn block's certificate invalid, and skipped all later files at each repeat.

**Cause.** It took each file's whole range. Only `observe --import` had the rule for kept heights.

**Fix.** Both share that rule, and warn. It now also passes a file that has only withdrawn blocks, such as an abandoned object, if its first block precedes the generation's minimum time.

**Test.** `upload_passes_the_withdrawn_blocks_of_its_files`.

The same model then found that `observe --import` exited at a wholly withdrawn file. Its script passes with this fix.
