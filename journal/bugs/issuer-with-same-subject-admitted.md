# An issuer with its client's subject was admitted

A model that tested limits and access control found it in release 0.3.0. The authority in a client's chain could connect if both
had one subject.

## Cause

Issuers were identified by name, and equal names were taken for a self-signed renewal.

## Fix and options

The signature decides. Names decide only for an algorithm that rustls lacks. Key identifiers are optional, so they cannot replace
the signature.

## Cost

One signature check for each pair with matching names, when a file is read.

## Test

`issuer_is_identified_by_its_signature_when_subjects_are_equal`.
