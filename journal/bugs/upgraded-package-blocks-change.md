# A package that 0.2.0 had stored blocked its change

A model that tested the operator's procedures found it in release 0.3.0.
A change without the joiner's readiness was pending at the upgrade. It was submitted again with every signature, and the joiner never prepared.

## Cause

A start kept the stored package unverified. A package's digest omits its signatures, so the valid one counted as a repetition, and peers served the invalid one.

## Fix

A start verifies each stored package of the current epoch, and neither announces nor serves one that fails. Its configuration stays pending, without support.
Dropping that too was rejected: its handover may be final already, and the validator needs the configuration to enter the epoch.

## Cost and limits

Such a change must be submitted again. Until then, `status` lists all its members as not prepared.

## Tests

`stored_package_that_no_longer_verifies_does_not_hide_a_valid_one`.
