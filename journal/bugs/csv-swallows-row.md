# Two ditto marks turned a row into a memo

## How it showed

A model that tested payments and the gateway found it. A file of four rows paid three, and exited with 0.

## Cause

The search for line breaks ran on the trimmed cell, and this cell started with its only one.

## Fix

It runs on the whole cell, without only the CR that ends a line.

## Cost

A quoted value that ends with a line break is refused too.

## Test

`ditto_marks_and_padded_references_are_refused`. It fails against the binary of release 0.3.0.
