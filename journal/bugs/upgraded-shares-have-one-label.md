# `finish` printed a label under which the share was not sealed

A model that tested the operator's tools and procedures found it in release 0.3.0.
Two attempts were finished under 0.2.0. After the upgrade, `finish` printed a label of its own for the second. Destroying the first one's wrapping key then destroyed the current shares.

## Cause

Release 0.2.0 sealed both under `share-1`. `finish` kept the existing file and printed the label that a new one would get, and `seal` skipped every sealed file.

## Fix

`finish` and `seal` seal a share and its card's secret again if their label differs. The replacement is atomic, and follows a test of unsealing.
Printing the old label would have been true, but the abandoned share's wrapping key could then not be destroyed.

## Cost and limits

An operator who repeats neither command keeps the shared label. The guide says to run `seal` before destroying one.

## Tests

`finish_and_seal_replace_the_label_that_release_0_2_gave_to_rival_shares`.
