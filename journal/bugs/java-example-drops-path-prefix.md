# The Java example dropped the path of its URL

## How it showed

A model that followed unproven leads found it. Behind a proxy at `/bank-b/`, the request went to the root.

## Cause

It resolved an absolute path.

## Fix

It resolves a relative path against the URL with a final slash.

## Test

`test_java_example_keeps_the_path_of_its_url`. It fails with the example of release 0.3.0.
