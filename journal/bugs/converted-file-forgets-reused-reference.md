# A converted state file that got a window could pay a reused reference twice

A model that tested upgrades found it by reading. It was not run on real processes.

**Cause.** Without a window, releases up to 0.5.0 kept only the first payment of a reference that another copy had forgotten and paid again. With a window, the converted file forgot that one, and took a retry of the second request for new.

**Fix.** Such a file forgets nothing until its window has passed the block at which it was converted. Until then the first payment makes the retry conflict, and afterwards the window does.

**Options.** Refusing every request from before the conversion would stop new payments for five minutes.

**Cost.** For one window after that conversion, the file keeps all payments, and a reused reference conflicts.

**Test.** `converted_file_forgets_nothing_until_its_window_has_passed_the_conversion`.
