# The offline verifiers accepted different forbidden JSON

A model that tested the client libraries and the observer found it in release 0.3.0.

## How it showed

Rust accepted arrays in place of objects, Python accepted ids with a sign or full-width digits, and both accepted a lower-case currency. No false payment verified.

## Cause

serde's derived parser takes a sequence for a struct, Python's `UUID` uses the lenient `int`, and both verifiers normalized the currency.

## Fix

`parse_strict_json` compares the arrays and objects of the input with those of the parsed value's own JSON. Receipts, genesis and node lists use it, which avoids a custom parser for each struct. Python matches an id against the forms that Rust accepts, and neither normalizes the currency.

## Cost

Those files are parsed twice. No release wrote a form that is now refused.

## Test

`other_spellings_of_the_same_values_are_refused` in Rust, and `test_receipt_with_a_forbidden_spelling_is_refused` in Python.
