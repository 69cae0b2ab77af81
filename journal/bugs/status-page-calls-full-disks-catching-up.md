# The status page said "catching up" while full disks stopped all payments

**Found by** a model that followed the manual of release 0.5.0 on real processes, with a browser.

**Symptom.** It advised waiting, and listed no bank.

**Cause.** Empty blocks continued, and the page took every other reason without a stall for catching up.

**Fix.** The report says whether too few validators have space, and whose disks are full. The page and `/readyz` name them.

**Test.** Page test `test_known_causes_name_their_banks`.
