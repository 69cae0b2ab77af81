# `member publish --ca-certificate` dropped the root of a bundle

A model that followed the manual found it. The flag shared its reader with `--client`, which leaves out every certificate that has issued another in the file. A bundle lost its root, so a renewal under the next issuing authority locked out the other banks.

The flag now keeps every certificate of its files.

Test: `connector_trusts_only_the_authority_in_the_latest_record` now publishes a bundle.
