# The Java example paid out a direct debit

## How it showed

A model that followed unproven leads found it. A pacs.003 message was settled as a credit transfer.

## Cause

The example took a UETR and an amount from any document.

## Fix

It requires the namespace of pacs.008, and both values inside its one credit transfer. It also no longer prints a token that is not a valid header.

## Test

`test_java_example_refuses_another_message_type`. It fails with the example of release 0.3.0.
