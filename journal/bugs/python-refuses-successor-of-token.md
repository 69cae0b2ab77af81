# The Python client refused the key file of a token's successor

Found by a model that tested key replacement on real processes. `SigningKey.load` failed with `format_version is 3, expected 2`.

**Cause.** Format 3, which has the signatures of predecessors in a token, was added only to the Rust reader.

**Fix.** Python accepts it exactly if `rotation` has `tag_signatures`, which it does not need.

**Test.** `test_successor_of_a_key_in_a_token_has_format_3`.
