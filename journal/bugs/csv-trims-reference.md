# A padded reference was paid from a file and through the gateway

## How it showed

A model that tested payments and the gateway found it. The file paid the trimmed text, so the gateway answered 404 for the padded one and paid it.

## Cause

The CSV reader trimmed each cell, while every other path takes a reference exactly.

## Fix

A reference cell with white space at either end refuses the file.

## Options

Paying the padded text exactly would repeat the rows that earlier releases paid, and would differ from a hub that trims. Either text can be meant.

## Cost

Exports with padded references must be trimmed.

## Test

`ditto_marks_and_padded_references_are_refused`. It fails against the binary of release 0.3.0.
