# The systemd unit made the id directory read-only

A model that tested the operator's tools noted it, by reading. `ProtectSystem=strict` covers `/etc/morrow/id-directory`, which the upgrade to 0.5.1 prescribes for read-only keys. `validator --check` runs outside that sandbox, so it would pass, and the validator would then not start.

**Fix.** The unit lists that path in `ReadWritePaths`, if it exists. The upgrade steps install the unit first.

**Test.** `unit_can_write_to_the_id_directory_beside_its_configuration` checks only the text, because systemd does not run in the tests' namespaces.
