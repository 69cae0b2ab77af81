# Finishing a converted attempt blocked its key

## How it showed

A model that tested payments and the gateway found it. A gateway finished an attempt of release 0.1.0 under the padded reference, and then refused
every request for an unknown random id.

## Cause

The attempt was signed for the padded text. That looked like the transfer of another spelling, so the entry lost its reference and its key by id.

## Fix

A converted attempt is signed without a spelling, which gives the bytes that its release sent. An entry with a random id always keeps its reference,
because nothing else has that id.

## Options

Signing for the stored, trimmed text would make the entry exact, and the padded repeat would then be a further payment.

## Test

`converted_attempt_stays_paid_with_and_without_padding`. It fails with the fix switched off.
