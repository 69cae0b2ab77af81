# The node list of a rejected reload took effect later

A model that tested [another fix](other-member-reloads-gateway-token.md), which caused it, found it. A reload failed on the allowed receivers. When another bank published a record, the gateway switched to the node list of that reload.

**Cause.** Connecting stores the list in `NodeDiscovery`, before the rest of the reload is checked.

**Partial fix.** The gateway loads its policy before it connects. That was checked only on real processes, and the suite has no test.

**It stays open,** by reading, if a gateway's reload fails on its genesis file, or an observer's on its certificates. `create_connectors` should return the list, and only a successful reload should store it.
