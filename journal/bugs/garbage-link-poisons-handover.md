# Honest validators stored a handover with an invalid key link

A model that tested the core found it. It is a regression of [an earlier fix](peer-link-corrupts-handovers.md). A hostile member appended an invalid link to a handover, and sent it before the honest validators had their own. They all stored and served it. The Python client and readers of 0.5.0 then never learned the new key.

**Cause.** That fix made Rust ignore such links, so nothing verified them. It still stored them, and Python did not ignore them.

**Fix.** A validator, an observer and a restore from an archive remove those links before they store a handover. Python ignores the same links as Rust, and a shared test vector pins that rule.

**Options.** Refusing such a handover would strand a network on which 0.5.0 has stored a repeated link everywhere. Removing the links while decoding would change the id of a generation that holds them.

**Tests.** `added_links_are_not_stored`, `observer_stores_no_added_key_link`, `restore_stores_no_added_key_link`, and the case "added links" of `test-vectors/trust.json`.
