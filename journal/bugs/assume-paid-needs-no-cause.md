# `reconcile --assume-paid` succeeded when nothing needed a confirmation

Found by a model that tested release 0.5.0 on real processes.

## How it showed

It exited with 0 for an ordinary paid reference, so it could stay in a script.

## Cause

A reference with a payment of its own counted as confirmed.

## Fix

Only a payment of unknown spelling does.

## Test

`confirmation_of_a_spelling_fails_for_an_ordinary_payment`.
