# The node list of a rejected reload took effect later

A model that tested [another fix](other-member-reloads-gateway-token.md), which caused it, found it. A reload failed on the allowed receivers. When another bank published a record, the gateway switched to the node list of that reload.

**Cause.** Connecting stores the list in `NodeDiscovery`, before the rest of the reload is checked.

**First fix.** The gateway loaded its policy before it connected. That left a gateway's genesis file and the certificates of both services, whose checks must come last.

**Fix.** A failed reload restores the previous list and client certificate, in a gateway and in an observer. Returning the list from `create_connectors` instead would have changed every command that connects.

**Test.** `node_list_of_a_rejected_reload_does_not_take_effect_at_a_change_of_members`, for the gateway.
