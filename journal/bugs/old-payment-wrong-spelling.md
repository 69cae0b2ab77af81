# Any spelling got the receipt of a payment by release 0.2.0

## How it showed

A model that read the documents listed it. If the state file lacked the payment, the first spelling that asked was reported as paid, although it may
have been a new reference.

## Cause

All spellings share the id, and that release signs without one. Neither the log nor the file has the text.

## Fix

Every spelling is refused with the id of the payment, until `reconcile --assume-paid` names it. An attempt of this release that loses its id to such a
transfer no longer keeps its name either.

## Options

`--allow-repeat` does not lift the refusal: the original command may have had that flag, and repeating it after a restore would pay twice.

## Cost

The true spelling needs that step too. A gateway that runs beside one of release 0.2.0 answers 409 for the payments of the other until then.

## Test

`payment_of_an_earlier_release_stays_paid_without_its_state_file`. It fails against the binary of release 0.3.0.
