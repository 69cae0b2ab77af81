# A scheduled change kept a member from replacing its admin key

A model that ran random sequences of changes found it. `member publish --next-admin-key` took the key from the approved change with the latest activation time, even if that change kept the key.

It now considers only the changes that give the member another admin key, and among them the one whose key the signer has. If an HSM signs and several keys remain, `--digest` selects the change.

Test: `next_record_inherits_nothing_and_never_silently_reverts_the_current_one`.
